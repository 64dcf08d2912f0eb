package sealer_test

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/mvcc/mvcctest"
	"github.com/kalden/kalden/internal/kv/oracle"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/simworld"
)

const linkBytesPerSecond = 100 << 20

// modelledGateway is the sender and the oracle of one sealer, over real state machines. Each
// operation takes latency, and its result then queues for the gateway's link.
// It never answers a transaction, so the sealer records no certificate.
type modelledGateway struct {
	protocol.QueueingSender
	txn.Oracle
	process *simworld.Process
	store   *mvcctest.Store
	latency time.Duration
	// scanDelay is added to the latency of evidence scans.
	scanDelay time.Duration

	linkIdleTime, maxLinkDelay time.Duration
	receivedBytes, scanCount   int
}

type modelledSender struct{ *modelledGateway }

func (modelledSender) IsUnavailable(key []byte) bool {
	return keyspace.GetTable(key) == keyspace.TableRequest
}

func (g *modelledGateway) GetOwner() protocol.OwnerID                                 { return 1 }
func (g *modelledGateway) SendQueued(time.Duration, uint64, protocol.QueuedOperation) {}
func (g *modelledGateway) SendLazily(time.Duration, protocol.Operation)               {}
func (g *modelledGateway) IsUnavailable() bool                                        { return false }
func (g *modelledGateway) GetBlock(int, time.Duration, oracle.Waiter)                 {}

func (g *modelledGateway) GetTimestamp(_ time.Duration, waiter oracle.Waiter) {
	timestamp := uint64(g.process.Now() + g.latency/2)
	g.process.After(g.latency, func() { waiter.HandleTimestamp(timestamp, nil) })
}

func (g *modelledGateway) GetReadTimestamp(_ []oracle.Watch, deadline time.Duration, waiter oracle.Waiter) {
	g.GetTimestamp(deadline, waiter)
}

func (g *modelledGateway) Send(kind protocol.Kind, _ time.Duration, operation protocol.Operation) {
	sendResult := func(result []byte) {
		now := g.process.Now()
		g.linkIdleTime = max(g.linkIdleTime, now) + time.Duration(len(result))*time.Second/linkBytesPerSecond
		g.maxLinkDelay, g.receivedBytes = max(g.maxLinkDelay, g.linkIdleTime-now), g.receivedBytes+len(result)
		g.process.After(g.linkIdleTime-now, func() { operation.Complete(result, nil) })
	}
	latency := g.latency
	if keyspace.GetTable(operation.GetKey()) == keyspace.TableEvidence {
		latency, g.scanCount = latency+g.scanDelay, g.scanCount+1
	}
	g.process.After(latency, func() {
		if kind&^protocol.KindBackground == protocol.KindRead {
			g.store.Read(operation.GetKey(), operation.AppendTo(nil), sendResult)
		} else {
			sendResult(bytes.Clone(g.store.Apply(operation.GetKey(), operation.AppendTo(nil))))
		}
	})
}

func (*modelledGateway) GetTailChanges() ([]keyspace.TailChange, uint64) { return nil, math.MaxUint64 }

func (g *modelledGateway) startSealer(loop eventloop.Loop, tailCount, maxRoundSize int) *sealer.Sealer {
	rootKey := evidence.DeriveKey("root")
	return sealer.Start(sealer.Options{
		Loop: loop, MaxRoundSize: maxRoundSize, Logger: slog.New(slog.DiscardHandler),
		Oracle:           oracle.NewClient(g.process, nil),
		Transactions:     txn.NewClient(txn.Options{Loop: g.process, Sender: modelledSender{g}, Oracle: g, TailCount: tailCount}),
		RecordSigner:     evidence.CertifyKey(rootKey, evidence.DeriveKey("records"), evidence.PurposeRecords, "records"),
		CheckpointSigner: evidence.CertifyKey(rootKey, evidence.DeriveKey("checkpoints"), evidence.PurposeCheckpoints, "checkpoints"),
	})
}

// fillUnevenTails commits bursts and pauses, splits tails between them, and returns the records in commit order.
func fillUnevenTails(world *simworld.World, store *mvcctest.Store, tailCount int) (records []txn.Evidence) {
	random, start := world.GetRandom(), uint64(0)
	for range 40 {
		recordCount, duration := []uint64{1, 30, 30, 300, 300, 5000}[random.IntN(6)], world.DrawDuration(time.Millisecond, 200*time.Millisecond)
		for range recordCount {
			start += 1 + random.Uint64N(2*uint64(duration)/recordCount)
			// The low bits make commit timestamps unique.
			commit := (start>>20+1+random.Uint64N(300))<<20 + uint64(len(records))
			record := txn.Evidence{StartTimestamp: start, CommitTimestamp: commit, Value: fmt.Append(nil, start)}
			key := keyspace.AppendEvidenceKey(nil, keyspace.GetTailIndex(start, tailCount), start)
			store.Apply(key, mvcc.AppendPrewriteEvidence(nil, key, &mvcc.Attempt{StartTimestamp: start}, record.Value))
			store.Apply(key, mvcc.AppendResolveLock(nil, key, start, commit))
			records = append(records, record)
		}
		store.Split(keyspace.AppendEvidenceKey(nil, keyspace.GetTailIndex(start, tailCount), start))
	}
	slices.SortFunc(records, func(left, right txn.Evidence) int { return cmp.Compare(left.CommitTimestamp, right.CommitTimestamp) })
	return records
}

// Rounds end inside intervals and overlap the previous append, and slow jobs make two sealers compete.
func TestEveryHeadIsThePrefixAtItsTimestamp(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			world, store, tailCount := simworld.New(seed), mvcctest.NewStore(t, 1<<20), 1+2*int(seed%2)
			defer world.Close()
			unsealed := fillUnevenTails(world, store, tailCount)
			var sealers []*sealer.Sealer
			for _, name := range []string{"first", "second"} {
				g := &modelledGateway{process: world.NewProcess(name), store: store, latency: world.DrawDuration(5*time.Millisecond, 80*time.Millisecond)}
				g.process.DrawJobDelay = func() time.Duration { return 2 * time.Second >> world.GetRandom().IntN(8) }
				sealers = append(sealers, g.startSealer(g.process, tailCount, []int{0, 1000}[seed/2%2]))
			}
			var expected evidence.Tree
			for timestamp := uint64(0); len(unsealed) > 0; world.RunFor(time.Millisecond) {
				require.Less(t, world.Now(), 2*time.Minute)
				for _, service := range sealers {
					head := service.GetLastHead()
					if head.Timestamp <= timestamp {
						continue
					}
					for timestamp = head.Timestamp; len(unsealed) > 0 && unsealed[0].CommitTimestamp <= timestamp; unsealed = unsealed[1:] {
						expected.AppendSubtree(0, tlog.RecordHash(evidence.AppendLeaf(nil, unsealed[0].CommitTimestamp, unsealed[0].Value)), nil)
					}
					require.Equal(t, expected.Size, head.Tree.Size, "timestamp=%d", timestamp)
					require.Equal(t, expected.ComputeRoot(nil), head.Tree.ComputeRoot(nil), "timestamp=%d", timestamp)
				}
			}
		})
	}
}
