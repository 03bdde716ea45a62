import { Stopwatch } from "./stopwatch.js";

/** Returns a scoped token, for example from your backend. */
export type TokenProvider = () => string | Promise<string>;

export interface Token {
  /** Empty for none. */
  readonly text: string;
  /** The claim `sub` of a scoped token, and empty for any other. Each subject has its own idempotency keys. */
  readonly subject: string;
}

/** The bearer token of a client. A provider's token is kept until a node refuses it. */
export class TokenSource {
  #token?: Token;
  #pendingCall?: { readonly token: Promise<Token>; readonly age: Stopwatch };
  #wasAnyTokenAccepted = false;

  /** @param source The API token, an empty string for none, or a provider. */
  constructor(private readonly source: string | TokenProvider) {}

  /** Concurrent requests share one call of the provider, until that has been pending for `timeoutMs`. */
  async getToken(timeoutMs: number): Promise<Token> {
    if (this.#token) {
      return this.#token;
    }
    if (!this.#pendingCall || this.#pendingCall.age.measureElapsedMs() >= timeoutMs) {
      this.#pendingCall = { age: new Stopwatch(), token: this.#callProvider() };
    }
    const call = this.#pendingCall;
    try {
      // A late token is kept too, or a provider that is always slower than timeoutMs would never succeed.
      const token = await call.token;
      return (this.#token ??= token);
    } finally {
      if (this.#pendingCall === call) {
        this.#pendingCall = undefined;
      }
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

  async #callProvider(): Promise<Token> {
    const { source } = this;
    const text = (typeof source === "string" ? source : await source()).trim();
    return { text, subject: parseSubject(text) };
  }
}

function parseSubject(token: string): string {
  try {
    const payload = atob((token.split(".")[1] ?? "").replaceAll("-", "+").replaceAll("_", "/"));
    const json = new TextDecoder().decode(Uint8Array.from(payload, (character) => character.charCodeAt(0)));
    const { sub } = JSON.parse(json) as { sub?: unknown };
    return typeof sub === "string" ? sub : "";
  } catch {
    return "";
  }
}
