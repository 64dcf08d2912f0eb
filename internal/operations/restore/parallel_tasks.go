package restore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/logreader"
	"github.com/kalden/kalden/evidence/verifier"
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/logapply"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/oracle"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/replication/storage"
)

const (
	// A task of stageVerify has two streams for each shard, whose names are these prefixes and its index.
	recordsStream  = "records-"
	requestsStream = "requests-"
	// eventTag replaces the table of an item that is an event of the verifier.
	eventTag = 0

	shuffleBufferBytes = 32 << 20
	maxBlockBytes      = 256 << 10
)

// shuffler appends items to one stream per shard. An item is a table, an expected status and a payload.
type shuffler struct {
	plan          *parallelPlan
	output        *taskOutput
	streamPrefix  string
	ownShard      int
	blocks        [][]byte
	bufferedBytes int
	// accountWriteCounts has an element for each shard.
	accountWriteCounts []int
	err                error
}

func (s *shuffler) addItem(shard int, tag byte, item logapply.Operation) {
	s.blocks[shard] = codec.AppendBytes(append(s.blocks[shard], tag, byte(item.ExpectedStatus)), item.Payload)
	if s.bufferedBytes += len(item.Payload); len(s.blocks[shard]) >= maxBlockBytes {
		s.writeBlock(shard)
	}
}

func (s *shuffler) addBatch(writes *logapply.Batch) error {
	for table, operations := range writes {
		for _, write := range operations {
			shard := s.ownShard
			if keyspace.Table(table) != keyspace.TableJournal {
				shard = s.plan.selectShard(mvcc.GetOperationKey(write.Payload))
			}
			if s.addItem(shard, byte(table), write); keyspace.Table(table) == keyspace.TableAccount {
				s.accountWriteCounts[shard]++
			}
		}
	}
	if s.bufferedBytes >= shuffleBufferBytes {
		return s.writeBlocks()
	}
	return s.err
}

func (s *shuffler) writeBlock(shard int) {
	if len(s.blocks[shard]) > 0 && s.err == nil {
		s.err = s.output.appendBlock(s.streamPrefix+strconv.Itoa(shard), s.blocks[shard])
	}
	s.blocks[shard] = s.blocks[shard][:0]
}

func (s *shuffler) writeBlocks() error {
	for shard := range s.blocks {
		s.writeBlock(shard)
	}
	s.bufferedBytes = 0
	return s.err
}

// verifySummary is the summary of a task of stageVerify.
type verifySummary struct {
	Slice                                             verifier.SliceReport
	Callers                                           []string
	RefusalCount, CancellationCount, HighestTimestamp uint64
	// BusiestShard has the most account writes.
	BusiestShard int
}

// verifyShard checks a slice of the log and a share of the segments, and sorts their writes and events by shard.
func (w *nodeWorker) verifyShard(ctx context.Context, shard int, keyChanges []verifier.IndexedLeaf, output *taskOutput) (summary verifySummary, err error) {
	plan, callers := w.plan, map[string]bool{}
	items := shuffler{plan: plan, output: output, streamPrefix: recordsStream, ownShard: shard, blocks: make([][]byte, plan.getShardCount())}
	items.accountWriteCounts = make([]int, plan.getShardCount())
	for _, indexed := range keyChanges {
		if leaf, err := evidence.ParseLeaf(indexed.Data); err == nil && leaf.KeyChange != nil && leaf.KeyChange.Action == evidence.ActionRevoke {
			if err := checkAttestingKey(&plan.Attested, leaf.KeyID, leaf.CommitTimestamp); err != nil {
				return summary, err
			}
		}
	}
	replay := &logReplay{export: w.export, tailCount: plan.getTailCount(), isFork: plan.IsFork, keyChanges: keyChanges}
	if w.snapshot == nil {
		summary.Slice, err = w.verifySlice(ctx, replay, &items, callers)
	} else {
		replay.snapshot = plan.Snapshot.Position
		err = w.shuffleVerifiedRecords(ctx, replay, &items, callers)
	}
	if err = cmp.Or(err, items.writeBlocks()); err != nil {
		return summary, err
	}
	summary.BusiestShard = slices.Index(items.accountWriteCounts, slices.Max(items.accountWriteCounts))
	items.streamPrefix, summary.Callers = requestsStream, slices.Sorted(maps.Keys(callers))
	requests := source{VerifyOptions: VerifyOptions{Store: w.Store}, manifest: plan.Manifest, report: Report{FromSnapshotTimestamp: plan.Snapshot.CutoffTimestamp}}
	if requests.manifest.Previous = ""; shard == 0 {
		err = requests.visitRequests(ctx, plan.getTailCount(), items.addBatch)
	}
	requests.manifest.Unsealed.SegmentList = backupformat.SegmentList{}
	for index := shard; err == nil && index < len(plan.SegmentLists); index += plan.getShardCount() {
		if requests.manifest.SegmentList, err = backupformat.ReadSegmentList(w.Store, plan.SegmentLists[index]); err == nil {
			requests.manifest.Previous = ""
			err = requests.visitRequests(ctx, plan.getTailCount(), items.addBatch)
		}
	}
	summary.RefusalCount, summary.CancellationCount = requests.report.RefusalCount, requests.report.CancellationCount
	summary.HighestTimestamp = requests.highestTimestamp
	return summary, cmp.Or(err, items.writeBlocks())
}

func (w *nodeWorker) verifySlice(ctx context.Context, replay *logReplay, items *shuffler, callers map[string]bool) (verifier.SliceReport, error) {
	var journal *sealer.Rebuilder
	addLeaves := func(tree *evidence.Tree, leaves [][]byte) error {
		if journal == nil {
			journal = replay.newJournal(*tree)
		}
		records, err := replay.decodePage(logreader.Page{StartIndex: tree.Size, Leaves: leaves})
		if err != nil {
			return err
		}
		maps.Copy(callers, records.Callers)
		records.AddJournalWrite(journal)
		return items.addBatch(&records.Writes)
	}
	plan := w.plan
	report, err := verifier.VerifySlice(ctx, w.export, verifier.SliceOptions{
		Options: verifier.Options{RootKey: plan.RootKey, EarlierCheckpoint: plan.ReleasedCheckpoint, OriginalCheckpoint: plan.StoredCheckpoint},
		Slice:   plan.getSlice(items.ownShard), KeyChanges: replay.keyChanges, Seed: plan.VerifierSeed, VisitLeaves: addLeaves,
		VisitEvent: func(keyHash uint32, event []byte) {
			items.addItem(int(keyHash)%plan.getShardCount(), eventTag, logapply.Operation{Payload: event})
		},
	})
	if err != nil {
		return report, cmp.Or(items.err, ctx.Err(), fmt.Errorf("NOT VERIFIED: %w", err))
	}
	if journal == nil {
		err = addLeaves(&evidence.Tree{}, nil) // An empty log has a head too.
	}
	return report, err
}

// replaySummary is the summary of a task of stageReplay.
type replaySummary struct {
	Sums verifier.BalanceSums
	// Parts[i] has its rows in the stream with the name i.
	Parts []rangePart
}

// rangePart is a whole range, or the share of one shard in a hot range.
type rangePart struct {
	storage.Span
	State        []byte
	shard, index int
}

// replayShard checks the events of shard, applies its writes, and archives its history.
func (w *nodeWorker) replayShard(ctx context.Context, shard int, startTimestamp uint64, output *taskOutput, temporaryDirectory string) (summary replaySummary, err error) {
	staged, err := logapply.OpenStaging(vfs.Default, filepath.Join(temporaryDirectory, "rows"), w.MemoryBytes/int64(2*w.taskLimit), w.Fail)
	if err != nil {
		return summary, err
	}
	defer func() { err = errors.Join(err, staged.CloseEngine()) }()
	staged.SetJournalOffset(w.plan.getSlice(shard).StartBundle)
	if w.snapshot != nil {
		if err := w.seedShard(ctx, shard, staged); err != nil {
			return summary, err
		}
	}
	shardCount := w.plan.getShardCount()
	selectStream := func(index int) (task, string) {
		return task{stageVerify, index % shardCount}, [...]string{recordsStream, requestsStream}[index/shardCount] + strconv.Itoa(shard)
	}
	var writes logapply.Batch
	options := verifier.Options{TemporaryDirectory: temporaryDirectory, AcceptsRepeatedKeys: w.plan.AcceptsRepeatedKeys}
	if staged.AcceptsRepeatedKeys = w.plan.AcceptsRepeatedKeys; w.plan.ChecksTerms {
		options.CheckEffect = newTermsCheck(w.plan.Manifest.TreeSize)
	}
	summary.Sums, err = verifier.VerifyEvents(ctx, options, func(addEvent func([]byte) error) error {
		return w.client.readStreams(ctx, 2*shardCount, selectStream, func(_, _ int, block []byte) (err error) {
			for table := range writes {
				writes[table] = writes[table][:0]
			}
			for items := codec.NewReader(block); items.Len() > 0 && err == nil; {
				tag, status, payload := items.ReadUint8(), mvcc.Status(items.ReadUint8()), items.ReadBytes()
				switch {
				case items.Err() != nil || int(tag) >= len(writes):
					err = codec.ErrMalformed
				case tag == eventTag:
					err = addEvent(payload)
				default:
					writes[tag] = append(writes[tag], logapply.Operation{Payload: payload, ExpectedStatus: status})
				}
			}
			// The shard that has the events of a contradicting write, and so could name its record, may be another.
			if applyErr := staged.ApplyBatch(&writes); err == nil && applyErr != nil {
				return fmt.Errorf("%w; `kalden backup verify` names any record that breaks a rule", applyErr)
			}
			return err
		})
	})
	if _, isRuleBroken := errors.AsType[*verifier.RecordError](err); isRuleBroken {
		err = fmt.Errorf("NOT VERIFIED: %w", err)
	}
	// Every shard archives, so that the parts of a hot range have one archive state, and rows in one column.
	if err == nil {
		err = staged.ArchiveTables(ctx, startTimestamp, selectHotTables)
	}
	if err == nil {
		err = staged.FinishWrites(startTimestamp)
	}
	if err == nil && w.snapshot != nil {
		err = writePrefixesStream(staged, output)
	}
	if err != nil {
		return summary, err
	}
	splitKeys := append(slices.DeleteFunc(staged.ListSplitKeys(w.plan.RangeBytes), isHotKey), w.hotBounds...)
	for index, span := range divideSpans(w.plan.listSpans(shard), splitKeys) {
		rows, state := staged.ReadRange(&protocol.Descriptor{StartKey: span.StartKey, EndKey: span.EndKey})
		summary.Parts = append(summary.Parts, rangePart{Span: span, State: state})
		if err := multiraft.VisitChunks(rows, func(chunk []byte) error { return output.appendBlock(strconv.Itoa(index), chunk) }); err != nil {
			return summary, err
		}
	}
	return summary, nil
}

// writeStore writes this node's replicas from the parts of all shards.
func (w *nodeWorker) writeStore(ctx context.Context, replayed []replaySummary, startTimestamp uint64, temporaryDirectory string) error {
	var parts []rangePart
	var splitKeys [][]byte
	for shard, summary := range replayed {
		for index, part := range summary.Parts {
			part.shard, part.index = shard, index
			if parts = append(parts, part); len(part.StartKey) > 1 && !isHotKey(part.StartKey) {
				splitKeys = append(splitKeys, part.StartKey)
			}
		}
	}
	slices.SortFunc(parts, func(left, right rangePart) int { return bytes.Compare(left.StartKey, right.StartKey) })
	findPart := func(key []byte) int {
		index, _ := slices.BinarySearchFunc(parts, key, func(part rangePart, key []byte) int { return bytes.Compare(part.StartKey, key) })
		return index
	}
	manifests, err := provision.PlanManifests(new(w.plan.Topology), splitKeys, w.plan.PlacementSeed)
	if err != nil {
		return err
	}
	own := manifests[w.nodeIndex]
	err = multiraft.PrefillStore(vfs.Default, w.settings.DataDirectory, own, w.Fail, func(writeReplica multiraft.WriteReplica) error {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(2 * w.taskLimit)
		for _, descriptor := range own.Descriptors {
			group.Go(func() error {
				contained := parts[findPart(descriptor.StartKey):findPart(descriptor.EndKey)]
				state, err := mergeParts(descriptor, contained, startTimestamp)
				if err != nil {
					return err
				}
				selectStream := func(index int) (task, string) {
					return task{stageReplay, contained[index].shard}, strconv.Itoa(contained[index].index)
				}
				return writeReplica(descriptor, state, func(addChunk func([]byte) error) error {
					return w.client.readStreams(ctx, len(contained), selectStream, func(partIndex, chunkIndex int, chunk []byte) error {
						if partIndex > 0 && chunkIndex == 0 {
							chunk = storage.CutChunkHeader(chunk)
						}
						return addChunk(chunk)
					})
				})
			})
		}
		return group.Wait()
	})
	if err == nil && w.snapshot != nil {
		keys := keyIndexBuilder{w.snapshot, w.newReplayedKeySource(ctx), startTimestamp, temporaryDirectory}
		err = keys.writeIndex(ctx, vfs.Default, w.settings.DataDirectory, own)
	}
	if err != nil {
		return err
	}
	return syncDirectories(w.settings.DataDirectory)
}

// mergeParts returns the state of a range, and requires that parts cover exactly its span.
func mergeParts(descriptor *protocol.Descriptor, parts []rangePart, startTimestamp uint64) (state []byte, err error) {
	switch keyspace.GetTable(descriptor.StartKey) {
	case keyspace.TablePlacement:
		return nil, nil
	case keyspace.TableOracle:
		return oracle.EncodeState(startTimestamp), nil
	default:
	}
	coveredKey := descriptor.StartKey
	for index := 0; index < len(parts) && err == nil && bytes.Equal(parts[index].StartKey, coveredKey); index++ {
		if coveredKey = parts[index].EndKey; index == 0 {
			state = parts[index].State
		} else {
			state, err = mvcc.MergeStates(state, parts[index].State)
		}
	}
	if err == nil && !bytes.Equal(coveredKey, descriptor.EndKey) {
		err = fmt.Errorf("the rows of range %d end at key=%x, expected %x", descriptor.ID, coveredKey, descriptor.EndKey)
	}
	return state, err
}
