export { status } from "@grpc/grpc-js";

export { type CallOptions, Client, type Service } from "./client.js";
export { KaldenError } from "./error.js";
export * from "./generated/kalden/v1/ledger.js";
export { loadOptions, type Options } from "./options.js";
