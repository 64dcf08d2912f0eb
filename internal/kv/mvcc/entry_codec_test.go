package mvcc_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/replication/storage"
)

var entryCodec multiraft.BatchMachine = (*mvcc.Machine)(nil)

// listTransferOperations returns the prewrites and then the commits of transferCount transfers, by table.
func listTransferOperations(transferCount, detailsSize int) map[keyspace.Table][][]byte {
	const firstStart, commitDistance = 1_800_000_000_000_000_000, 3_000_000
	signer := evidence.CertifyKey(evidence.DeriveKey("root"), evidence.DeriveKey("gateway"), evidence.PurposeRecords, "gateway")
	prewrites, commits := map[keyspace.Table][][]byte{}, map[keyspace.Table][][]byte{}
	add := func(key, prewrite, commit []byte) {
		table := keyspace.GetTable(key)
		prewrites[table], commits[table] = append(prewrites[table], prewrite), append(commits[table], commit)
	}
	var attempts []*mvcc.Attempt
	var records [][]byte
	for index := range transferCount {
		random := sha256.Sum256(fmt.Append(nil, index))
		attempt := &mvcc.Attempt{StartTimestamp: firstStart + uint64(index), Primary: mvcc.Digest(random[:]), Owner: 77}
		start, key := attempt.StartTimestamp, keyspace.AppendRequestKey(nil, attempt.Primary)
		add(key, mvcc.AppendPrewriteRequest(nil, key, attempt, random[16:]), mvcc.AppendCommitRequest(nil, key, start, start+commitDistance))
		posting := evidence.Posting{DebitAccountID: fmt.Sprint("DE44-", index*7919%1e6), CreditAccountID: fmt.Sprint("shop-", index, "x"), Amount: 500, Currency: "EUR"}
		for _, accountID := range []string{posting.DebitAccountID, posting.CreditAccountID} {
			key = keyspace.AppendAccountKey(nil, accountID)
			details := random[:detailsSize]
			add(key, mvcc.AppendPrewriteWithDetails(nil, key, attempt, 500, "EUR", 0, nil, details), mvcc.AppendResolveLock(nil, key, start, start+commitDistance))
		}
		header := evidence.Header{KeyID: signer.GetKeyID(), TransferID: start, RequestDigest: attempt.Primary, Caller: "shop"}
		attempts, records = append(attempts, attempt), append(records, evidence.AppendTransfer(nil, &header, &evidence.Transfer{Postings: []evidence.Posting{posting}}))
	}
	for index, stored := range signer.SignBatches(records, evidence.MaxBatchSize) {
		start := attempts[index].StartTimestamp
		key := keyspace.AppendEvidenceKey(nil, 0, start)
		add(key, mvcc.AppendPrewriteEvidence(nil, key, attempts[index], stored), mvcc.AppendResolveLock(nil, key, start, start+commitDistance))
	}
	for table := range prewrites {
		prewrites[table] = append(prewrites[table], commits[table]...)
	}
	return prewrites
}

func joinOperations(operations [][]byte) (joined []byte) {
	for _, operation := range operations {
		joined = codec.AppendBytes(joined, operation)
	}
	return joined
}

// requireRoundTrip returns the encoded size. Only an unknown operation may change.
func requireRoundTrip(t *testing.T, operations [][]byte) int {
	joined := joinOperations(operations)
	encoded := entryCodec.EncodeOperations([]byte("header"), joined)[len("header"):]
	decoded, err := entryCodec.DecodeOperations(nil, encoded)
	require.NoError(t, err)
	expected := slices.Clone(operations)
	for index, operation := range expected {
		if mvcc.IsUnknownWrite(operation) {
			expected[index] = nil
		}
	}
	require.Equal(t, joinOperations(expected), decoded)
	return len(encoded)
}

func TestEncodedTransferIsLittleMoreThanItsRandomBytes(t *testing.T) {
	const transferCount = 64
	maxBytes := map[keyspace.Table]int{keyspace.TableRequest: 52, keyspace.TableAccount: 90, keyspace.TableEvidence: 50}
	for table, operations := range listTransferOperations(transferCount, 0) {
		require.LessOrEqual(t, requireRoundTrip(t, operations), maxBytes[table]*transferCount, "table=%d", table)
	}
	const detailsSize = 4
	detailed := listTransferOperations(transferCount, detailsSize)[keyspace.TableAccount]
	require.LessOrEqual(t, requireRoundTrip(t, detailed), (maxBytes[keyspace.TableAccount]+2*(1+detailsSize))*transferCount)
}

// A wrong proof, key hash or transfer ID must not be replaced by the one that the decoder would compute.
func TestEncodingKeepsEveryChangedOrMissingByte(t *testing.T) {
	const detailsSize, unknownCodeMask = 3, 0x80
	for _, operations := range append(slices.Collect(maps.Values(listTransferOperations(5, 0))), listTransferOperations(5, detailsSize)[keyspace.TableAccount]) {
		for index, operation := range operations {
			// The block of the details is the marker, the tag, the length, the details and a zero byte.
			blockStart := bytes.Index(operation, []byte{0x80, 0, 1, detailsSize})
			require.False(t, mvcc.IsUnknownWrite(operation))
			requireRoundTrip(t, slices.Delete(slices.Clone(operations), index, index+1))
			requireRoundTrip(t, slices.Insert(slices.Clone(operations), index, operation))
			for offset := range operation {
				changed := slices.Clone(operations)
				for _, mask := range []byte{1, unknownCodeMask} {
					changed[index] = slices.Clone(operation)
					changed[index][offset] ^= mask
					// requireRoundTrip lets the encoder drop an unknown operation, which only a changed code or block may yield.
					if isInBlock := blockStart >= 0 && offset >= blockStart+2 && offset <= blockStart+4+detailsSize; !isInBlock {
						require.Equal(t, offset == 0 && mask == unknownCodeMask, mvcc.IsUnknownWrite(changed[index]), "operation=%x offset=%d mask=%#x", operation, offset, mask)
					}
					requireRoundTrip(t, changed)
				}
				changed[index] = operation[:offset]
				require.False(t, mvcc.IsUnknownWrite(changed[index]), "operation=%x size=%d", operation, offset)
				requireRoundTrip(t, changed)
			}
		}
	}
}

// A batch never builds the bytes of its operations, so the round trip does not cover its checks of their fields.
func TestBatchHasTheResultsAndRowsOfSingleOperations(t *testing.T) {
	batched, single, random := newFixture(t), newFixture(t), rand.New(rand.NewPCG(1, 1))
	for _, table := range []keyspace.Table{keyspace.TableAccount, keyspace.TableEvidence, keyspace.TableRequest} {
		key, original := table.GetStartKey(), listTransferOperations(evidence.MaxBatchSize, 3)[table]
		for _, operation := range original {
			if accountKey := mvcc.GetOperationKey(operation); table == keyspace.TableAccount {
				for _, f := range []*fixture{batched, single} {
					f.Apply(accountKey, mvcc.AppendPrewritePut(nil, accountKey, newAttempt(1), 0, testGuard))
					f.resolveLock(accountKey, 1, 2)
				}
			}
		}
		for round := range 60 {
			operations := slices.Clone(original)
			for range round {
				index := random.IntN(len(operations))
				operations[index] = slices.Clone(operations[index])
				// An unknown tag, which is only possible further on, would stop Apply.
				operations[index][2+random.IntN(min(len(operations[index])-2, 40))] ^= 0x80
			}
			var expected []byte
			for _, operation := range operations {
				expected = codec.AppendBytes(expected, single.GetMachine(key).Apply(operation, nil))
			}
			batch := batched.OpenBatch(key, operations...)
			require.Equal(t, expected, batch.ApplyAsLeader(len(operations)-round, batch.ApplyAsLeader(round, nil, nil), nil))
			require.NoError(t, batch.Close())
		}
	}
	require.Equal(t, single.Dump(storage.ColumnData, storage.ColumnLock), batched.Dump(storage.ColumnData, storage.ColumnLock))
}

// FuzzEntryCodec takes its input both as operations, which must round-trip, and as an encoding, which must not panic.
func FuzzEntryCodec(f *testing.F) {
	for _, operations := range listTransferOperations(4, 3) {
		f.Add(joinOperations(operations))
		f.Add(entryCodec.EncodeOperations(nil, joinOperations(operations)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var operations [][]byte
		for reader := codec.NewReader(data); reader.Len() > 0; {
			operations = append(operations, reader.ReadBytes())
		}
		requireRoundTrip(t, operations)
		_, _ = entryCodec.DecodeOperations(nil, data)
	})
}

func BenchmarkEntryCodec(b *testing.B) {
	const transferCount = 64
	for table, operations := range listTransferOperations(transferCount, 0) {
		joined := joinOperations(operations)
		encoded, buffer := entryCodec.EncodeOperations(nil, joined), []byte(nil)
		for name, run := range map[string]func(){
			"encode": func() { buffer = entryCodec.EncodeOperations(buffer[:0], joined) },
			"decode": func() { buffer, _ = entryCodec.DecodeOperations(buffer[:0], encoded) },
		} {
			b.Run(fmt.Sprintf("table=%d/%s", table, name), func(b *testing.B) {
				for b.Loop() {
					run()
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*transferCount), "ns/transfer")
				b.ReportMetric(float64(len(encoded))/transferCount, "bytes/transfer")
			})
		}
	}
}
