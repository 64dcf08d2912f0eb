package keyindex

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/protocol"
)

// SourceCount is the least number of replicas whose union a copy takes. One alone may have lost rows, and a further prefix is harmless.
const SourceCount = 2

const (
	// pageTimeout, before scaling, bounds the wait for one page of a peer.
	pageTimeout = time.Second
	// maxPageAttemptCount lets a long copy survive a lost frame or an election.
	maxPageAttemptCount = 3
	// peerRoundCount is the number of times that the peers are asked before the cold ranges, whose rows are
	// about 40 times larger. A peer may be starting, or storing the period.
	peerRoundCount   = 3
	archivedRowBytes = 64
)

// The byte after protocol.FrameKeyIndex gives the type of the message, and a request ID of 8 bytes follows.
const (
	// messageRequest has a coverage and the ID of its last period as five uvarints, and asks for its first page.
	messageRequest byte = iota + 1
	// messagePage has the page's end and the differences of its prefixes, as uvarints.
	messagePage
	messageRefusal
	// messageRebuiltRequest is a messageRequest that only a rebuilt or verified partition may serve.
	messageRebuiltRequest
)

// ErrArchiveIncomplete reports cold ranges that may lack request keys.
var ErrArchiveIncomplete = errors.New("the archive may lack request keys")

var (
	errNotCovered = errors.New("the peer's key index does not cover the page")
	errNoHistory  = fmt.Errorf("%w until `kalden restore-history` has attached the history before the restore", ErrArchiveIncomplete)
	errNoSource   = errors.New("too few peers have served the missing part; lookups use the cold ranges")
)

// copier fills the gaps that the local replicas cannot: the periods that they have purged or never had.
type copier struct {
	index *Index
	// waiters holds the unanswered requests by ID.
	waiters map[uint64]func(page, error)
	// replicaCursor makes the replicas take turns.
	replicaCursor int
}

func (c *copier) findStep() step {
	x := c.index
	for range x.replicas {
		c.replicaCursor = (c.replicaCursor + 1) % len(x.replicas)
		replica := x.replicas[c.replicaCursor]
		for gap := range x.getPartitions().listGaps(replica.span, replica.purgedCount) {
			isScanned := slices.ContainsFunc(x.periods, func(scanned *run) bool {
				return scanned.firstPeriod == gap.firstPeriod && scanned.containsSpan(gap.span) && replica.history.Load().containsID(scanned.periodID)
			})
			if !isScanned && replica.scanCount == 0 && replica.span.containsSpan(gap.span) && replica.canFill(gap) {
				return func(task *eventloop.Task) error { return c.fillGap(task, replica, gap) }
			}
		}
	}
	return nil
}

func (c *copier) fillGap(task *eventloop.Task, replica *Replica, gap coverage) error {
	x := c.index
	request := runRequest{coverage: gap, periodID: replica.history.Load().GetID(gap.periodCount), isResident: true, isRebuilt: x.requiresRebuild.Load()}
	if request.periodID == 0 {
		return fmt.Errorf("range_id=%d has advanced too far beyond period_count=%d", replica.rangeID, gap.periodCount)
	}
	if gap.firstPeriod == 0 {
		request.maxBlockCount = x.maxPartitionBlockCount / 2
		request.isResident = x.hasSpareMemory(request.maxBlockCount)
	}
	addresses, _ := x.options.ListPeers(replica.rangeID)
	var sources []pageSource
	for _, address := range addresses {
		source := c.newPeerSource(address, gap, request.periodID)
		if _, err := source(task, span{gap.start, gap.start + 1}); err == nil {
			sources = append(sources, source.readWithRetries)
		}
	}
	if len(sources) >= SourceCount {
		if request.source = uniteSources(sources); x.addRun(task, request) == nil {
			x.statistics.PeerCopyCount++
			replica.failedCopyCount = 0
			return nil
		}
	}
	if replica.failedCopyCount++; replica.failedCopyCount < peerRoundCount {
		return fmt.Errorf("range_id=%d: %w", replica.rangeID, errNoSource)
	}
	request.source = c.newArchiveSource(replica, gap.firstPeriod, request.periodID).readWithRetries
	copyCount, err := &x.statistics.ArchiveCopyCount, x.addRun(task, request)
	// The index of a single peer is then the only proof of absence anyway, and would be lost with that peer's replica.
	if errors.Is(err, ErrArchiveIncomplete) && len(sources) == 1 {
		request.source = sources[0]
		copyCount, err = &x.statistics.PeerCopyCount, x.addRun(task, request)
	}
	if err != nil {
		return fmt.Errorf("range_id=%d: build from the cold ranges: %w", replica.rangeID, err)
	}
	*copyCount++
	if !x.hasGap(replica) {
		replica.failedCopyCount = 0
	}
	return nil
}

// uniteSources returns the union of sources.
func uniteSources(sources []pageSource) pageSource {
	return func(task *eventloop.Task, selected span) (united page, _ error) {
		for _, source := range sources {
			next, err := source(task, selected)
			if err != nil {
				return page{}, err
			}
			keptCount, _ := slices.BinarySearch(united.prefixes, next.end)
			if kept := united.prefixes[:keptCount]; !slices.Equal(kept, next.prefixes) {
				next.prefixes = insertPrefixes(next.prefixes, kept)
			}
			next.costBytes += united.costBytes
			united, selected.end = next, next.end
		}
		return united, nil
	}
}

// readWithRetries is itself a pageSource.
func (source pageSource) readWithRetries(task *eventloop.Task, selected span) (result page, err error) {
	err = task.RetryCall(eventloop.RetryPolicy{MaxAttemptCount: maxPageAttemptCount}, func() (err error) {
		result, err = source(task, selected)
		return err
	})
	return result, err
}

// UnitePage returns the keys of two pages with the same start, up to the lower ResumeKey.
func (p KeyPage) UnitePage(other KeyPage) KeyPage {
	if p.ResumeKey == nil || other.ResumeKey != nil && bytes.Compare(other.ResumeKey, p.ResumeKey) < 0 {
		p.ResumeKey = other.ResumeKey
	}
	p.Keys = slices.DeleteFunc(slices.Concat(p.Keys, other.Keys), func(key []byte) bool { return p.ResumeKey != nil && bytes.Compare(key, p.ResumeKey) >= 0 })
	slices.SortFunc(p.Keys, bytes.Compare)
	p.Keys, p.LacksFirstPeriod = slices.CompactFunc(p.Keys, bytes.Equal), p.LacksFirstPeriod || other.LacksFirstPeriod
	return p
}

func (c *copier) newArchiveSource(replica *Replica, firstPeriod, purgedID uint64) pageSource {
	firstID := replica.history.Load().GetID(firstPeriod + 1)
	return func(task *eventloop.Task, selected span) (page, error) {
		keys, err := eventloop.Await(task, func(done func(KeyPage, error)) {
			// A range can end at a key that is shorter than a digest, and its neighbor may have fewer periods.
			c.index.options.ScanArchive(GetLowestKey(selected.start), bytes.TrimRight(GetLowestKey(selected.end), "\x00"), firstID, purgedID, done)
		})
		if keys.LacksFirstPeriod && firstPeriod == 0 {
			return page{}, errNoHistory
		}
		result := page{end: selected.end, costBytes: len(keys.Keys) * archivedRowBytes}
		for _, key := range keys.Keys {
			result.prefixes = append(result.prefixes, GetPrefix(key))
		}
		// The rest of the resume key's prefix is skipped, so that prefix must match.
		if keys.ResumeKey != nil && GetPrefix(keys.ResumeKey) < selected.end {
			result.prefixes, result.end = append(result.prefixes, GetPrefix(keys.ResumeKey)), GetPrefix(keys.ResumeKey)+1
		}
		return result, err
	}
}

func beginMessage(messageType byte, requestID uint64) []byte {
	return codec.AppendUint64([]byte{protocol.FrameKeyIndex, messageType}, requestID)
}

func (c *copier) newPeerSource(address string, gap coverage, periodID uint64) pageSource {
	options := &c.index.options
	return func(task *eventloop.Task, selected span) (page, error) {
		requestID := options.Loop.GetRandom().Uint64()
		messageType := messageRequest
		if c.index.requiresRebuild.Load() {
			messageType = messageRebuiltRequest
		}
		frame := beginMessage(messageType, requestID)
		for _, field := range []uint64{selected.start, selected.end, gap.firstPeriod, gap.periodCount, periodID} {
			frame = codec.AppendUvarint(frame, field)
		}
		options.Network.Send(address, frame)
		options.Loop.After(options.Timing.Apply(pageTimeout), func() { c.completeRequest(requestID, page{}, protocol.ErrDeadlineExceeded) })
		received, err := eventloop.Await(task, func(done func(page, error)) { c.waiters[requestID] = done })
		if err == nil && (received.end <= selected.start || received.end > selected.end || len(received.prefixes) > 0 && received.prefixes[0] < selected.start) {
			err = codec.ErrMalformed
		}
		return received, err
	}
}

func (c *copier) completeRequest(requestID uint64, received page, err error) {
	if done, isWaiting := c.waiters[requestID]; isWaiting {
		delete(c.waiters, requestID)
		done(received, err)
	}
}

// HandleFrame handles a protocol.FrameKeyIndex from another node, and ignores a malformed one.
func (x *Index) HandleFrame(peer string, frame []byte) {
	reader := codec.NewReader(frame[1:])
	switch messageType, requestID := reader.ReadUint8(), reader.ReadUint64(); messageType {
	case messageRequest, messageRebuiltRequest:
		requested := coverage{span{reader.ReadUvarint(), reader.ReadUvarint()}, reader.ReadUvarint(), reader.ReadUvarint()}
		if periodID := reader.ReadUvarint(); reader.Finish() == nil && !requested.isEmpty() && requested.firstPeriod < requested.periodCount {
			x.servePage(peer, requestID, requested, periodID, messageType == messageRebuiltRequest)
		}
	case messagePage:
		var received page
		var err error
		x.options.Loop.Go(func() { received, err = decodePage(&reader) }, func() { x.copier.completeRequest(requestID, received, err) })
	case messageRefusal:
		x.copier.completeRequest(requestID, page{}, errNotCovered)
	}
}

func (x *Index) servePage(peer string, requestID uint64, requested coverage, periodID uint64, needsRebuilt bool) {
	frame := beginMessage(messageRefusal, requestID)
	runs := x.getPartitions().findPartition(requested.start)
	sharesHistory := func(replica *Replica) bool {
		history := replica.history.Load()
		return !replica.isDiscarding.Load() && replica.span.containsPrefix(requested.start) && history.containsID(periodID) && history.containsID(runs.getPeriodID())
	}
	if runs == nil || runs.getPeriodCount() < requested.periodCount || !x.isUsable(runs) || needsRebuilt && !x.isVerified(runs) ||
		!slices.ContainsFunc(x.replicas, sharesHistory) {
		x.options.Network.Send(peer, frame)
		return
	}
	for runs[0].periodCount <= requested.firstPeriod {
		runs = runs[1:]
	}
	var err error
	x.options.Loop.Go(func() {
		var served page
		if served, err = (&pageReader{runs: runs}).readPage(requested.span); err == nil {
			frame = served.appendTo(beginMessage(messagePage, requestID))
		}
	}, func() {
		if x.options.Network.Send(peer, frame); err != nil {
			x.scheduleWork()
		}
	})
}

func (p *page) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(buffer, p.end)
	previous := uint64(0)
	for _, prefix := range p.prefixes {
		buffer, previous = codec.AppendUvarint(buffer, prefix-previous), prefix
	}
	return buffer
}

func decodePage(reader *codec.Reader) (page, error) {
	decoded := page{end: reader.ReadUvarint()}
	for prefix := uint64(0); reader.Len() > 0; {
		difference := reader.ReadUvarint()
		if difference >= decoded.end-prefix {
			reader.Fail()
		}
		prefix += difference
		decoded.prefixes = append(decoded.prefixes, prefix)
	}
	return decoded, reader.Finish()
}
