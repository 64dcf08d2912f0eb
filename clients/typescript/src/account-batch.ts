import { status } from "@grpc/grpc-js";

import type { Attempt, Call } from "./call.js";
import { BatchOpenAccountsRequest, type BatchOpenAccountsResponse, type OpenAccountResult } from "./generated/kalden/v1/ledger.js";

export const ACCOUNT_BATCH_PATH = "/kalden.v1.Ledger/BatchOpenAccounts";

const isTransient = ({ error }: OpenAccountResult): boolean => error?.code === status.UNAVAILABLE || error?.code === status.RESOURCE_EXHAUSTED;

/** Merges response into call.partialResponse. If items have transient errors, it reduces the request to those, and returns a failure. */
export function mergeAccountResults(call: Call, response: BatchOpenAccountsResponse): Attempt {
  let nextIndex = 0;
  const results = call.partialResponse?.results.map((result) => (isTransient(result) ? response.results[nextIndex++] ?? result : result));
  call.partialResponse = { results: results ?? response.results };
  const failedResults = response.results.filter(isTransient);
  const error = (failedResults.find((result) => result.error?.code === status.RESOURCE_EXHAUSTED) ?? failedResults[0])?.error;
  if (!error) {
    return { response: call.partialResponse };
  }
  const request = BatchOpenAccountsRequest.decode(call.request.body);
  request.accounts = request.accounts.filter((_, index) => isTransient(response.results[index] ?? {}));
  call.request.body = BatchOpenAccountsRequest.encode(request).finish();
  return { ...error, isAmbiguous: false };
}
