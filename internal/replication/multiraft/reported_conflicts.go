package multiraft

import (
	"slices"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/storage"
)

// A host of the oracle stores the conflicts that other stores report to it, so that a recovery which names both sides as lost is refused.
// No replica stops because of one. Each is a storedConflict of reportedRangeID, which earlier releases read and never use.

// reportedRangeID is that of no range. The reporter and the peer follow it in the key.
const reportedRangeID protocol.RangeID = 0

type reportedConflict struct{ reporter, peer protocol.Location }

func (c reportedConflict) newWrite() storage.MetadataWrite {
	write := storedConflict{peer: c.peer}.newWrite(reportedRangeID)
	write.Key = append(codec.AppendUint64(codec.AppendUint64(write.Key, c.peer.Store), c.reporter.Store), c.reporter.Address...)
	return write
}

// loadConflict takes the readers of a row of the type metadataConflict.
func (s *Store) loadConflict(keyReader, reader *codec.Reader) {
	rangeID, stored := protocol.RangeID(keyReader.ReadUint64()), readStoredConflict(reader)
	if rangeID != reportedRangeID {
		s.conflicts[rangeID] = stored
		return
	}
	keyReader.ReadUint64()
	reporter := protocol.Location{Store: protocol.StoreID(keyReader.ReadUint64()), Address: string(keyReader.ReadRest())}
	s.reportedConflicts = append(s.reportedConflicts, reportedConflict{reporter, stored.peer})
}

func (s *Store) storeReportedConflicts() {
	if !s.handshake.hasJoined {
		return
	}
	for _, report := range s.handshake.observerGroup.ListConflicts() {
		for _, wait := range report.Waits {
			if conflict := (reportedConflict{report.Location, wait.Awaited}); !slices.Contains(s.reportedConflicts, conflict) {
				s.reportedConflicts = append(s.reportedConflicts, conflict)
				s.flusher.enqueueStorageJob(storageJob{metadata: []storage.MetadataWrite{conflict.newWrite()}, done: func() {}})
			}
		}
	}
}

// listReportedConflicts may list a conflict twice.
func (s *Store) listReportedConflicts() []protocol.WaitReport {
	reports := s.handshake.observerGroup.ListConflicts()
	for _, conflict := range s.reportedConflicts {
		reports = append(reports, protocol.WaitReport{Location: conflict.reporter, Waits: []protocol.Wait{{Awaited: conflict.peer, Cause: protocol.CauseConflict}}})
	}
	return reports
}
