package mvcc

import (
	"bytes"
	"slices"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
)

// minHotSampleCount keeps out the accounts of uniform traffic that the sample hits by chance. Among 100 equally
// busy accounts, one of 10,000 samples has an account with this count, and an average sample has 14 with a count of 3.
const minHotSampleCount = 10

// HotAccount is an account that takes a noticeable part of its range's recent operations.
type HotAccount struct {
	AccountID string
	// Share is that part, from 0 to 1, estimated from the sample that load-based splitting keeps.
	Share float64
}

// AppendReadLoad encodes a read of the hot accounts of the account range that contains key. It
// yields StatusOK with a payload for DecodeHotAccounts.
func AppendReadLoad(buffer, key []byte) []byte { return beginOperation(buffer, codeReadLoad, key) }

func (t *accountTable) readLoad(reader *codec.Reader, result []byte) []byte {
	if reader.Finish() != nil {
		return appendStatus(result, StatusMalformed)
	}
	keys := slices.SortedFunc(slices.Values(t.load.keys), bytes.Compare)
	result = codec.AppendUvarint(appendStatus(result, StatusOK), len(keys))
	for start, end := 0, 0; start < len(keys); start = end {
		for end < len(keys) && bytes.Equal(keys[start], keys[end]) {
			end++
		}
		if end-start >= minHotSampleCount && isAccountKey(keys[start], 0) {
			result = codec.AppendUvarint(codec.AppendBytes(result, []byte(keyspace.GetAccountID(keys[start]))), end-start)
		}
	}
	return result
}

// DecodeHotAccounts decodes the payload of a result of AppendReadLoad.
func DecodeHotAccounts(payload []byte) (accounts []HotAccount, err error) {
	reader := codec.NewReader(payload)
	sampleCount := float64(reader.ReadUvarint())
	for reader.Len() > 0 {
		accounts = append(accounts, HotAccount{AccountID: string(reader.ReadBytes()), Share: float64(reader.ReadUvarint()) / sampleCount})
	}
	return accounts, reader.Finish()
}
