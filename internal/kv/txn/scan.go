package txn

import (
	"errors"
	"time"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// sendScan executes scan. If its kind needs a closed range and the range is not, it first closes it up to closeTimestamp.
func (c *Reader) sendScan(scan *mvcc.Scan, closeTimestamp uint64, deadline time.Duration, done func(reply)) {
	c.sendOperation(protocol.KindRead, deadline, scan.StartKey, scan.AppendTo(nil), func(answer reply) {
		if answer.status != mvcc.StatusRejected {
			done(answer)
			return
		}
		c.sendOperation(protocol.KindWrite, deadline, scan.StartKey, mvcc.AppendCloseRange(nil, scan.StartKey, closeTimestamp), func(answer reply) {
			if answer.err != nil {
				done(answer)
				return
			}
			c.sendScan(scan, closeTimestamp, deadline, done)
		})
	})
}

// scanPage reads one page of scan from the table of kind.
func scanPage[T any](c *Reader, kind mvcc.ScanKind, scan Scan, deadline time.Duration, decode func(key, row []byte) (T, error), done func(Page[T], error)) {
	if scan.Timestamp == 0 {
		done(Page[T]{}, errors.New("scan requires a nonzero Timestamp"))
		return
	}
	if len(scan.StartKey) == 0 {
		scan.StartKey = kind.GetTable().GetStartKey()
	}
	if len(scan.EndKey) == 0 {
		scan.EndKey = kind.GetTable().GetEndKey()
	}
	c.chooseSnapshot(scan.Timestamp, deadline, func(_ uint64, err error) {
		if err != nil {
			done(Page[T]{}, err)
			return
		}
		operation := mvcc.Scan{Kind: kind, StartKey: scan.StartKey, EndKey: scan.EndKey, MinTimestamp: scan.MinTimestamp, MaxTimestamp: scan.Timestamp}
		c.scanRows(&operation, deadline, func(scanned rowPage, err error) {
			page := Page[T]{Items: make([]T, len(scanned.rows))}
			for index := 0; index < len(page.Items) && err == nil; index++ {
				page.Items[index], err = decode(scanned.rows[index].Key, scanned.rows[index].Value)
			}
			if err != nil {
				page.Items = nil
			} else if len(scanned.resumeKey) > 0 {
				scan.StartKey = scanned.resumeKey
				page.Next = &scan
			}
			done(page, err)
		})
	})
}

// ScanAccounts reads a page of the accounts that are open in the snapshot, with their balances.
func (c *Reader) ScanAccounts(scan Scan, deadline time.Duration, done func(Page[Account], error)) {
	scanPage(c, mvcc.ScanAccounts, scan, deadline, func(key, _ []byte) (string, error) {
		accountKey, _, ok := keyspace.CutAccountKey(key)
		if !ok {
			return "", codec.ErrMalformed
		}
		return keyspace.GetAccountID(accountKey), nil
	}, func(accountIDs Page[string], err error) {
		if err != nil {
			done(Page[Account]{}, err)
			return
		}
		c.ReadAccounts(accountIDs.Items, scan.Timestamp, deadline, func(snapshot Snapshot, err error) {
			page := Page[Account]{Items: snapshot.Accounts[:0], Next: accountIDs.Next}
			for _, account := range snapshot.Accounts {
				if account.Exists {
					page.Items = append(page.Items, account)
				}
			}
			done(page, err)
		})
	})
}

// ScanEntries reads a page of the entries in the snapshot, grouped by account, newest first.
func (c *Reader) ScanEntries(scan Scan, deadline time.Duration, done func(Page[AccountEntry], error)) {
	scanPage(c, mvcc.ScanEntries, scan, deadline, func(key, row []byte) (AccountEntry, error) {
		accountKey, entry, err := mvcc.DecodeEntry(key, row)
		if err != nil {
			return AccountEntry{}, err
		}
		return AccountEntry{AccountID: keyspace.GetAccountID(accountKey), Entry: entry}, nil
	}, done)
}

// ScanRequests reads a page of the requests with a final outcome. Commits and refusals are complete
// up to scan.Timestamp. Cancellations are complete once the log is sealed up to it.
func (c *Reader) ScanRequests(scan Scan, deadline time.Duration, done func(Page[RequestRow], error)) {
	scanPage(c, mvcc.ScanRequests, scan, deadline, func(key, row []byte) (RequestRow, error) {
		request, err := mvcc.DecodeRequest(row)
		decoded := RequestRow{Fingerprint: request.Fingerprint, Result: convertRequest(&request)}
		copy(decoded.Digest[:], key[1:])
		return decoded, err
	}, done)
}
