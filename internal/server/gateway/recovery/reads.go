package recovery

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/gateway/recovery/decision"
)

func (c *rangeClient) surveyRange(key, endKey []byte) (survey mvcc.Survey, err error) {
	payload, err := c.executeOperation(protocol.KindRead, mvcc.AppendSurvey(nil, key, endKey))
	if err == nil {
		err = json.Unmarshal(payload, &survey)
	}
	return survey, err
}

// visitTraces yields the traces in [startKey, endKey) from minTimestamp on. A row that moves meanwhile is seen once or twice.
func (c *rangeClient) visitTraces(startKey, endKey []byte, minTimestamp uint64, visit func(mvcc.Trace)) error {
	if err := c.visitTracesOf(mvcc.TracesInPeriods, startKey, endKey, minTimestamp, visit); err != nil {
		return err
	}
	return c.visitTracesOf(mvcc.TracesRetained, startKey, endKey, minTimestamp, visit)
}

func (c *rangeClient) visitTracesOf(source mvcc.TraceSource, startKey, endKey []byte, minTimestamp uint64, visit func(mvcc.Trace)) error {
	for key := startKey; bytes.Compare(key, endKey) < 0 && (source == mvcc.TracesInPeriods || keyspace.GetTable(key) == keyspace.TableAccount); {
		var page mvcc.TracePage
		payload, err := c.executeOperation(protocol.KindRead, mvcc.AppendScanTraces(nil, key, endKey, source, minTimestamp))
		if err == nil {
			c.task.RunBlocking(func() { err = json.Unmarshal(payload, &page) })
		}
		if err != nil {
			return err
		}
		for _, trace := range page.Traces {
			visit(trace)
		}
		key = page.EndKey
	}
	return nil
}

func (c *rangeClient) checkAttempt(digest mvcc.Digest, startTimestamp uint64) (mvcc.Request, error) {
	return awaitCall(c, func(deadline time.Duration, done func(mvcc.Request, error)) {
		c.transactions.CheckAttempt(digest, startTimestamp, deadline, func(row mvcc.Request, err error) {
			row.Fingerprint, row.Reason = bytes.Clone(row.Fingerprint), bytes.Clone(row.Reason)
			done(row, err)
		})
	})
}

func (c *rangeClient) lookUpRequest(digest mvcc.Digest) (txn.Result, error) {
	return awaitCall(c, func(deadline time.Duration, done func(txn.Result, error)) {
		c.transactions.LookUpRequest(digest, deadline, done)
	})
}

func (c *rangeClient) isAbsentFromIndex(digest mvcc.Digest) (bool, error) {
	inspections, err := awaitCall(c, func(deadline time.Duration, done func([]txn.RequestInspection, error)) {
		c.transactions.InspectRequests([]txn.Digest{digest}, deadline, done)
	})
	return err == nil && inspections[0].IsAbsentFromIndex, err
}

// readArchivedRequest returns the row that the archive has, which was committed. A survivor can have purged it above its
// watermark, or not know of it yet.
func (c *rangeClient) readArchivedRequest(digest mvcc.Digest) (mvcc.Request, error) {
	key, exists := keyspace.AppendRequestKey(keyspace.GetArchiveStartKey(), digest), false
	// Unlike the read, this scan also works before the first cold range exists.
	if err := c.visitTraces(key, getNextKey(key), 0, func(mvcc.Trace) { exists = true }); err != nil || !exists {
		return mvcc.Request{}, err
	}
	return awaitCall(c, func(deadline time.Duration, done func(mvcc.Request, error)) {
		c.transactions.ExecuteOperation(protocol.KindRead, key, mvcc.AppendReadArchived(nil, mvcc.AppendReadRequest(nil, key, false), 0), deadline, func(_ mvcc.Status, row []byte, err error) {
			request, decodeErr := mvcc.DecodeRequest(slices.Clone(row))
			done(request, cmp.Or(err, decodeErr))
		})
	})
}

// readConfirmedCommits returns, by offset, the commit timestamps in [minTimestamp, bound] of a segment that the evidence table has.
func (c *rangeClient) readConfirmedCommits(prefix decision.ChainPrefix, minTimestamp, bound uint64, lacksEvidenceRow func(startTimestamp uint64) bool) (map[int]uint64, error) {
	commits, startKey := map[int]uint64{}, append(keyspace.TableRequest.GetStartKey(), prefix[:]...)
	scan := txn.Scan{StartKey: startKey, EndKey: binary.BigEndian.AppendUint16(slices.Clone(startKey), decision.ChainSegmentSize), MinTimestamp: minTimestamp, Timestamp: bound}
	return commits, scanPages(c, c.transactions.ScanStoredRequests, scan, func(rows []txn.UncommittedRequest) error {
		for _, row := range rows {
			if _, offset := decision.CutChainDigest(row.Digest); row.State == mvcc.RequestCommitted && !lacksEvidenceRow(row.StartTimestamp) {
				commits[offset] = row.Timestamp
			}
		}
		return nil
	})
}

// readModelAccounts adds each account of events that is in a lost range to accounts, as of the watermark of that range
// or, without its history, as of its next version.
func (c *rangeClient) readModelAccounts(accounts map[string]*decision.Account, events []decision.Event) error {
	unreadIDs := map[*incompleteRange][]string{}
	for _, event := range events {
		if accountID := event.Add.AccountID; accounts[accountID] == nil {
			if target := c.ranges.findRange(keyspace.AppendAccountKey(nil, accountID)); target != nil {
				accounts[accountID], unreadIDs[target] = &decision.Account{Watermark: target.Recovery.GetWatermark()}, append(unreadIDs[target], accountID)
			}
		}
	}
	for _, target := range c.ranges {
		for accountIDs := range slices.Chunk(unreadIDs[target], supplyBatchSize) {
			read, err := c.readAccountsUnlessMissing(accountIDs, max(target.Recovery.GetWatermark(), 1))
			if err == nil && len(read) == 0 {
				err = inspectConcurrently(c, accountIDs, func(worker *rangeClient, accountID string) error {
					return worker.readOldestVersion(accountID, accounts[accountID])
				})
			}
			if err != nil {
				return fmt.Errorf("read the accounts of range %d at its Watermark: %w", target.ID, err)
			}
			for index, account := range read {
				accounts[accountIDs[index]].Account = account
			}
		}
	}
	return nil
}
