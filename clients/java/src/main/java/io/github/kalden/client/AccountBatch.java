package io.github.kalden.client;

import io.github.kalden.v1.BatchOpenAccountsRequest;
import io.github.kalden.v1.BatchOpenAccountsResponse;
import io.github.kalden.v1.OpenAccountResult;
import io.grpc.Status;

/** Selects the items of BatchOpenAccounts that need another attempt. */
final class AccountBatch {
  private AccountBatch() {}

  /** Merges response into call.partialResponse. If items have transient errors, it reduces the request to those, and returns a failure. */
  static Attempt mergeResults(Call call, BatchOpenAccountsResponse response) {
    var newResults = response.getResultsList().iterator();
    call.partialResponse = call.partialResponse == null ? response : BatchOpenAccountsResponse.newBuilder().addAllResults(
        call.partialResponse.getResultsList().stream().map(old -> isTransient(old) && newResults.hasNext() ? newResults.next() : old).toList()).build();
    var request = (BatchOpenAccountsRequest) call.request;
    var retry = request.toBuilder().clearAccounts();
    boolean isOverloaded = false;
    for (int index = 0; index < Math.min(request.getAccountsCount(), response.getResultsCount()); index++) {
      if (isTransient(response.getResults(index))) {
        retry.addAccounts(request.getAccounts(index));
        isOverloaded |= hasCode(response.getResults(index), Status.Code.RESOURCE_EXHAUSTED);
      }
    }
    if (retry.getAccountsCount() == 0) {
      return Attempt.createResponse(call.partialResponse);
    }
    call.request = retry.build();
    return Attempt.createFailure(isOverloaded ? Status.RESOURCE_EXHAUSTED : Status.UNAVAILABLE, false);
  }

  private static boolean isTransient(OpenAccountResult result) {
    return hasCode(result, Status.Code.UNAVAILABLE) || hasCode(result, Status.Code.RESOURCE_EXHAUSTED);
  }

  private static boolean hasCode(OpenAccountResult result, Status.Code code) {
    return result.getError().getCode() == code.value();
  }
}
