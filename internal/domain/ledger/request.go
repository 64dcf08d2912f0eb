package ledger

import (
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/kv/txn"
)

// NewGetRequestCall prepares the lookup of a request key of the client identity caller.
func NewGetRequestCall(caller string, request *kaldenv1.GetRequestRequest) Call[*kaldenv1.TransferResult] {
	return newRequestRowCall(caller, request.GetRequestKey(), (*txn.Client).LookUpRequest)
}

// NewCancelRequestCall prepares the cancellation of a request key of the client identity caller.
func NewCancelRequestCall(caller string, request *kaldenv1.CancelRequestRequest) Call[*kaldenv1.TransferResult] {
	return newRequestRowCall(caller, request.GetRequestKey(), (*txn.Client).CancelRequest)
}

func newRequestRowCall(
	caller, requestKey string, method func(*txn.Client, txn.Digest, time.Duration, func(txn.Result, error)),
) Call[*kaldenv1.TransferResult] {
	if err := validateRequestKey(requestKey); err != nil {
		return &rejectedCall[*kaldenv1.TransferResult]{err: err}
	}
	digest := evidence.ComputeRequestDigest(caller, requestKey)
	return &queryCall[txn.Result, *kaldenv1.TransferResult]{
		query: func(client *txn.Client, deadline time.Duration, done func(txn.Result, error)) {
			method(client, digest, deadline, done)
		},
		convert: func(result txn.Result, err error) (*kaldenv1.TransferResult, error) {
			if err != nil {
				return nil, convertError(err)
			}
			return convertResult(caller, requestKey, &result), nil
		},
	}
}
