package attestation_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/domain/attestation"
)

var rootKey = evidence.DeriveKey("root")

func newAttester(keySeed string) *attestation.Attester {
	signer := evidence.CertifyKey(rootKey, evidence.DeriveKey(keySeed), evidence.PurposeCheckpoints, evidence.AttestingKeyName)
	return &attestation.Attester{Signer: signer, ClusterID: "cluster", SealedTimestamp: 10, MinUnsealedTimestamp: 8}
}

func attestRequests(t *testing.T, attester *attestation.Attester, previous []byte, minTimestamp, maxTimestamp uint64, token, nextToken string) []byte {
	scan := &kaldenv1.ScanUncommittedRequestsRequest{MinTimestamp: minTimestamp, MaxTimestamp: maxTimestamp, PageToken: []byte(token), Attestation: previous}
	signed, err := attester.AttestRequests(scan, &kaldenv1.ScanUncommittedRequestsResponse{NextPageToken: []byte(nextToken)}, tlog.Hash{})
	require.NoError(t, err)
	return signed
}

func TestOnlyTheNextPageOfRequestsIsAttested(t *testing.T) {
	attester, otherGateway, otherCluster, afterRevocation := newAttester("a"), newAttester("b"), newAttester("a"), newAttester("b")
	otherCluster.ClusterID, afterRevocation.RevokedKeys = "other", []evidence.KeyID{attester.Signer.GetKeyID()}
	revoked, ofRecords, ofOtherRoot := newAttester("a"), newAttester("a"), newAttester("a")
	revoked.RevokedKeys = afterRevocation.RevokedKeys
	ofRecords.Signer = evidence.CertifyKey(rootKey, evidence.DeriveKey("c"), evidence.PurposeRecords, "gateway")
	ofOtherRoot.Signer = evidence.CertifyKey(evidence.DeriveKey("other root"), evidence.DeriveKey("d"), evidence.PurposeCheckpoints, evidence.AttestingKeyName)
	unfinished := attestRequests(t, attester, nil, 1, 10, "", "second")
	finished := attestRequests(t, attester, unfinished, 1, 10, "second", "")
	require.NotEmpty(t, attestRequests(t, otherGateway, finished, 11, 20, "", ""))
	for description, signed := range map[string][]byte{
		"late start":       attestRequests(t, attester, nil, 2, 10, "", ""),
		"no first page":    attestRequests(t, attester, nil, 1, 10, "second", ""),
		"skipped page":     attestRequests(t, attester, unfinished, 1, 10, "third", ""),
		"other bound":      attestRequests(t, attester, unfinished, 1, 20, "second", ""),
		"unfinished scan":  attestRequests(t, attester, unfinished, 11, 20, "", ""),
		"skipped interval": attestRequests(t, attester, finished, 12, 20, "", ""),
		"changed content":  attestRequests(t, attester, append(finished, ' '), 11, 20, "", ""),
		"other cluster":    attestRequests(t, otherCluster, finished, 11, 20, "", ""),
		"own key revoked":  attestRequests(t, revoked, nil, 1, 10, "", ""),
		"key for records":  attestRequests(t, attester, attestRequests(t, ofRecords, nil, 1, 10, "", ""), 11, 20, "", ""),
		"other root key":   attestRequests(t, attester, attestRequests(t, ofOtherRoot, nil, 1, 10, "", ""), 11, 20, "", ""),
		"revoked key":      attestRequests(t, afterRevocation, finished, 11, 20, "", ""),
	} {
		require.Empty(t, signed, description)
	}
}

func TestOnlyTheNextPageOfUnsealedOutcomesIsAttested(t *testing.T) {
	attester := newAttester("a")
	attestPage := func(scan *kaldenv1.ScanUnsealedRequest, undecided ...uint64) []byte {
		signed, err := attester.AttestUnsealed(scan, &kaldenv1.ScanUnsealedResponse{UndecidedTimestamps: undecided})
		require.NoError(t, err)
		return signed
	}
	openState := func(signed []byte) *attestation.State {
		state, err := attestation.Open(signed, evidence.GetPublicKey(rootKey))
		require.NoError(t, err)
		return &state
	}
	sealed := attestRequests(t, attester, nil, 1, 10, "", "")
	require.Empty(t, attestPage(&kaldenv1.ScanUnsealedRequest{Attestation: sealed, MinTimestamp: 9, MaxTimestamp: 20}))
	scanned := attestPage(&kaldenv1.ScanUnsealedRequest{Attestation: sealed, MinTimestamp: 8, MaxTimestamp: 20}, 12, 13)
	require.Empty(t, attestPage(&kaldenv1.ScanUnsealedRequest{Attestation: scanned, MinTimestamp: 22, MaxTimestamp: 30}))
	require.Empty(t, attestPage(&kaldenv1.ScanUnsealedRequest{Attestation: scanned, MinTimestamp: 21, MaxTimestamp: 30, PageToken: []byte("second")}))

	partlyReread := attestPage(&kaldenv1.ScanUnsealedRequest{Attestation: scanned, UndecidedTimestamps: []uint64{13}})
	require.False(t, openState(partlyReread).IsComplete())
	partlyScanned := attestRequests(t, attester, scanned, 11, 20, "", "second")
	for description, signed := range map[string][]byte{
		"requests during a reread": attestRequests(t, attester, partlyReread, 11, 20, "", ""),
		"scan during a reread":     attestPage(&kaldenv1.ScanUnsealedRequest{Attestation: partlyReread, MinTimestamp: 21, MaxTimestamp: 30}),
		"discard during a reread":  attestPage(&kaldenv1.ScanUnsealedRequest{Attestation: partlyReread, DiscardsOutcomes: true}),
		"reread during a scan":     attestPage(&kaldenv1.ScanUnsealedRequest{Attestation: partlyScanned, UndecidedTimestamps: []uint64{12, 13}}),
	} {
		require.Empty(t, signed, description)
	}
	reread := openState(attestPage(&kaldenv1.ScanUnsealedRequest{Attestation: scanned, UndecidedTimestamps: []uint64{12, 13}}, 13))
	require.True(t, reread.IsComplete())
	require.Equal(t, attestation.Digest("").AddTimestamps([]uint64{13}), reread.Unsealed.Undecided)

	attester.SealedTimestamp, attester.MinUnsealedTimestamp = 15, 16
	_, err := attester.AttestUnsealed(&kaldenv1.ScanUnsealedRequest{Attestation: sealed, MinTimestamp: 16, MaxTimestamp: 20}, &kaldenv1.ScanUnsealedResponse{})
	require.ErrorIs(t, err, attestation.ErrSealingResumed)
}
