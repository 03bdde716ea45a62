// Derives the types of a cell's methods from the `paths` that openapi-typescript generates. `Paths` is `unknown` for
// an untyped client.

export type CellType<Paths> = unknown extends Paths ? string : ExtractCellType<keyof Paths>;

type ExtractCellType<Path> = Path extends `/v1/cells/${infer Type}/{id}/${string}` ? Type : never;

export interface Signature {
  argument: unknown;
  result: unknown;
}

/** Maps the name of each method of `Type` that uses `HttpMethod` to its `Signature`. */
export type Methods<Paths, Type extends string, HttpMethod extends "get" | "post"> = unknown extends Paths
  ? Record<string, { argument: object; result: unknown }>
  : {
      [
        Path in keyof Paths as Path extends `/v1/cells/${Type}/{id}/${infer Name}`
          ? Paths[Path] extends Record<HttpMethod, object>
            ? Name
            : never
          : never
      ]: Paths[Path] extends Record<HttpMethod, infer Operation>
        ? { argument: WithBigIntegers<Argument<Operation>>; result: Result<Operation> }
        : never;
    };

type Argument<Operation> = Operation extends { requestBody: JsonContent<infer Body> }
  ? Body
  : Operation extends { parameters: { query?: infer Query } }
    ? [NonNullable<Query>] extends [never]
      ? Record<string, never>
      : NonNullable<Query>
    : never;

type Result<Operation> = Operation extends { responses: { 200: JsonContent<infer Body> } } ? Body : never;

interface JsonContent<Body> {
  content: { "application/json": Body };
}

export type WithBigIntegers<Value> = Value extends number
  ? number | bigint
  : Value extends object
    ? { [Name in keyof Value]: WithBigIntegers<Value[Name]> }
    : Value;

/** The parameters after a method's name. The argument is optional if it has no required member. */
export type CallParameters<Method, Options> = Method extends Signature
  ? Record<never, never> extends Method["argument"]
    ? [argument?: Method["argument"], options?: Options]
    : [argument: Method["argument"], options?: Options]
  : never;

export type CallResult<Method, AllowsBigIntegers extends boolean> = Method extends Signature
  ? AllowsBigIntegers extends true
    ? WithBigIntegers<Method["result"]>
    : Method["result"]
  : never;
