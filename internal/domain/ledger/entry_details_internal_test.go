package ledger

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
)

func TestStoredDetailsEqualThoseOfTheRecord(t *testing.T) {
	accountIDs, texts := rapid.StringMatching(`(DE|DE44-|shop)?([0-9]{1,3}|[0-9:._TZ-]{1,58}|[a-z0-9]{1,58})`), rapid.StringMatching(`|[0-9:.TZ-]{1,30}|.{1,140}`)
	rapid.Check(t, func(t *rapid.T) {
		transfer := &evidence.Transfer{
			Reference: texts.Draw(t, "reference"), ValueDate: texts.Draw(t, "value_date"), OriginalTime: texts.Draw(t, "original_time"), Reverses: rapid.Uint64().Draw(t, "reverses"),
			ExternalID: texts.Draw(t, "external_id"), SourceID: texts.Draw(t, "source_id"),
			Capture: &evidence.Capture{HoldChange: evidence.HoldChange{HoldID: rapid.Uint64().Draw(t, "hold_id")}},
		}
		ids := rapid.SliceOfNDistinct(accountIDs, 2, MaxPostingCount+1, rapid.ID).Draw(t, "account_ids")
		for _, id := range ids[1:] {
			transfer.Postings = append(transfer.Postings, evidence.Posting{DebitAccountID: ids[0], CreditAccountID: id, Amount: 1})
		}
		var decoder detailsDecoder
		adds, _ := planTransfer(nil, nil, transfer)
		for _, add := range adds {
			var expected, decoded kaldenv1.Entry
			copyDetails(&expected, add.AccountID, transfer)
			if len(strings.Join(expected.CounterpartyAccountIds, "")+expected.Reference+expected.ValueDate+expected.OriginalTime+expected.ExternalId+expected.SourceId) > maxDetailsTextSize {
				require.Empty(t, add.Details)
				continue
			}
			require.LessOrEqual(t, len(add.Details), mvcc.MaxDetailsSize)
			require.NoError(t, decoder.decodeDetails(&decoded, add.AccountID, add.Details))
			require.True(t, proto.Equal(&expected, &decoded), "expected: %v\nactual: %v", &expected, &decoded)
		}
	})
}

// Entries are kept forever.
func TestDetailsKeepTheirEncoding(t *testing.T) {
	transfer := &evidence.Transfer{Postings: []evidence.Posting{{DebitAccountID: "DE-100234", CreditAccountID: "DE-187651"}}}
	require.Equal(t, "\x04\x0b\x87\x65\x10", string(appendDetails(nil, "DE-100234", transfer)))
	transfer.Reference, transfer.ValueDate, transfer.Reverses = "rent", "2027-01-31", 9
	require.Equal(t, "\x8b\x08rent\x15\x20\x27\xa0\x1a\x31\x00\x00\x00\x00\x00\x00\x00\x09\x04\x0b\x00\x23\x40", string(appendDetails(nil, "DE-187651", transfer)))
}

func TestMalformedDetailsAreAnError(t *testing.T) {
	for _, details := range []string{"\x06\x00", "\x00", "\x00\x04a", "\x00\x07\x12", "\xa0\x00\x02a", "\xc0\x00\x02a", "\x88\x01", "\x00\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"} {
		require.Error(t, new(detailsDecoder).decodeDetails(&kaldenv1.Entry{}, "alice", []byte(details)), "details=%x", details)
	}
}

func TestDecoderFormatsLikeFormatTimestamp(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var decoder detailsDecoder
		timestamp := uint64(0)
		for _, step := range rapid.SliceOf(rapid.Int64()).Draw(t, "steps") {
			timestamp += uint64(step)
			require.Equal(t, FormatTimestamp(timestamp), decoder.formatTimestamp(timestamp))
		}
	})
}

func BenchmarkPageResponse(b *testing.B) {
	request, page := &kaldenv1.ListEntriesRequest{Id: "a1b2c3-000012345"}, txn.StatementPage{}
	transfer := &evidence.Transfer{Postings: []evidence.Posting{{DebitAccountID: request.Id, CreditAccountID: "a1b2c3-000198765"}}, Reference: strings.Repeat("x", 30)}
	for index := range uint64(25) {
		start := 1_800_000_000_000_000_000 + index<<33
		page.Entries = append(page.Entries, txn.Entry{SequenceNumber: index, StartTimestamp: start, CommitTimestamp: start + 1, Details: appendDetails(nil, request.Id, transfer)})
	}
	b.ReportAllocs()
	for b.Loop() {
		_, err := convertStatementPage(request, page)
		require.NoError(b, err)
	}
}
