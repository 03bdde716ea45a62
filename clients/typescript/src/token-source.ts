/** Returns a scoped token, for example from your backend. */
export type TokenProvider = () => string | Promise<string>;

/** The bearer token of a client. A provider's token is kept until a node reports its expiry. */
export class TokenSource {
  #token?: Promise<string>;

  /** @param source The API token, an empty string for none, or a provider. */
  constructor(private readonly source: string | TokenProvider) {}

  /** Concurrent requests share one call of the provider. */
  async createHeaders(): Promise<Record<string, string>> {
    const { source } = this;
    const pending = (this.#token ??= (async () => (typeof source === "string" ? source : source()))());
    try {
      const token = (await pending).trim();
      return token ? { Authorization: `Bearer ${token}` } : {};
    } catch (error) {
      this.#token = undefined;
      throw error;
    }
  }

  /** Returns whether the next request will have a new token. */
  discardToken(): boolean {
    this.#token = undefined;
    return typeof this.source !== "string";
  }
}
