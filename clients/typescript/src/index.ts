export { Cell, type CommandOptions, type QueryOptions, type Reply } from "./cell.js";
export { FleetClient, type ClientOptions } from "./client.js";
export * from "./errors.js";
export type { SubscriptionEvent } from "./subscription.js";
export type { TokenProvider } from "./token-source.js";
