package workload

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
)

// verifyEvidence checks the signature and the contents of the record of each transfer in sample.
func (b *Benchmark) verifyEvidence(ctx context.Context, sample []transfer) error {
	var signingKeys sync.Map
	var doneCount atomic.Int64
	return forEachIndex(ctx, len(sample), concurrentCallCount, func(ctx context.Context, index int) error {
		t := &sample[index]
		if doneCount := doneCount.Add(1); doneCount%concurrentCallCount == 1 {
			b.options.OnProgress("verifying evidence", doneCount, int64(len(sample)))
		}
		response, err := callUntilAvailable(ctx, b.client.Ledger.GetEvidence, &kaldenv1.GetEvidenceRequest{TransferId: t.transferID})
		if status.Code(err) == codes.NotFound {
			b.history.addViolation("transfer_id=%d has no evidence: %v", t.transferID, err)
			return nil
		}
		if err != nil {
			return fmt.Errorf("transfer_id=%d: %w", t.transferID, err)
		}
		getKey, _ := signingKeys.LoadOrStore(response.KeyId, sync.OnceValues(func() (ed25519.PublicKey, error) {
			return b.fetchSigningKey(ctx, response.KeyId)
		}))
		publicKey, err := getKey.(func() (ed25519.PublicKey, error))()
		if err != nil {
			return fmt.Errorf("key_id=%s: %w", response.KeyId, err)
		}
		if err := checkEvidence(b.accounts, t, response, publicKey); err != nil {
			b.history.addViolation("evidence of transfer_id=%d: %v", t.transferID, err)
		}
		return nil
	})
}

// fetchSigningKey returns the public key with keyID, if the evidence root key has certified it.
func (b *Benchmark) fetchSigningKey(ctx context.Context, keyID string) (ed25519.PublicKey, error) {
	response, err := callUntilAvailable(ctx, b.client.Evidence.GetSigningKey, &kaldenv1.GetSigningKeyRequest{KeyId: keyID})
	if err != nil {
		return nil, err
	}
	certificate, err := evidence.ParseKeyChange(response.Certificate)
	if err != nil {
		return nil, err
	}
	return certificate.PublicKey, certificate.CheckCertificate(b.options.EvidenceKey, evidence.PurposeRecords)
}

func checkEvidence(accounts *accountSet, t *transfer, response *kaldenv1.TransferEvidence, publicKey ed25519.PublicKey) error {
	signed := evidence.JoinSigned(response.Signature, response.BatchProof, response.Record)
	if !signed.VerifySignature(publicKey) {
		return fmt.Errorf("the signature is not by key_id=%s", response.KeyId)
	}
	record, err := evidence.ParseRecord(response.Record)
	if err != nil {
		return err
	}
	expected := evidence.Posting{
		DebitAccountID: accounts.getID(int(t.debitIndex)), CreditAccountID: accounts.getID(int(t.creditIndex)), Amount: t.amount, Currency: currency,
	}
	if record.TransferID != t.transferID || record.RequestDigest != evidence.ComputeRequestDigest(record.Caller, t.getRequestKey()) ||
		!slices.Equal(record.Transfer.Postings, []evidence.Posting{expected}) {
		return fmt.Errorf("record %+v does not match request_key=%q with the posting %+v", record, t.getRequestKey(), expected)
	}
	if reference := accounts.formatReference(t.getRequestKey(), expected.DebitAccountID, expected.CreditAccountID, t.amount); record.Transfer.Reference != reference {
		return fmt.Errorf("reference=%q differs from the sent %q", record.Transfer.Reference, reference)
	}
	if response.CommitTimestamp != t.commitTimestamp {
		return fmt.Errorf("commit_timestamp=%d differs from the acknowledged %d", response.CommitTimestamp, t.commitTimestamp)
	}
	return nil
}
