/** Returns a scoped token, for example from your backend. */
export type TokenProvider = () => string | Promise<string>;

/** The bearer token of a client. A provider's token is kept until a node refuses it. */
export class TokenSource {
  #token?: Promise<string>;
  #wasAnyTokenAccepted = false;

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

  recordAcceptance(): void {
    this.#wasAnyTokenAccepted = true;
  }

  /**
   * Discards the token if the error `code` refuses it, and returns whether a retry with a new one may succeed. After a
   * node has accepted a token, `invalid_token` means that its key was removed. Before, it means a wrong configuration.
   */
  discardRefusedToken(code: string): boolean {
    if (code !== "token_expired" && code !== "invalid_token") {
      return false;
    }
    this.#token = undefined;
    return typeof this.source !== "string" && (code === "token_expired" || this.#wasAnyTokenAccepted);
  }
}
