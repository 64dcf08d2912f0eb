package storage

import (
	"encoding/binary"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
)

func BenchmarkSet(b *testing.B) {
	for name, multiplier := range map[string]uint64{"sequential": 1, "random": 0x9e3779b97f4a7c15} {
		b.Run(name, func(b *testing.B) {
			rows := (&Engine{}).OpenRange([]byte{1}, []byte{2})
			key, value := make([]byte, 17), make([]byte, 35)
			key[0] = 1
			for index := uint64(0); b.Loop(); index++ {
				if index%100_000 == 0 {
					rows.Close()
				}
				binary.BigEndian.PutUint64(key[1:], index*multiplier)
				rows.Set(ColumnData, key, value)
			}
		})
	}
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// transferLoad makes the reads and writes of one replica.
type transferLoad struct {
	source                      *rand.ChaCha8
	random                      *rand.Rand
	accounts, evidence, request []*Range
	key, value                  []byte
	timestamp                   uint64
}

const (
	benchmarkRangeCount   = 16
	benchmarkAccountCount = 1_000_000
)

func newTransferLoad(engine *Engine) *transferLoad {
	openTable := func(table keyspace.Table, rangeCount, step int) []*Range {
		ranges := []*Range{engine.OpenRange(table.GetStartKey(), table.GetEndKey())}
		for index := 1; index < rangeCount; index++ {
			ranges = append(ranges, ranges[index-1].Split([]byte{byte(table), byte(index * step)}))
		}
		return ranges
	}
	source := rand.NewChaCha8([32]byte{})
	return &transferLoad{
		source: source, random: rand.New(source), value: make([]byte, 160), timestamp: 1 << 60,
		accounts: openTable(keyspace.TableAccount, benchmarkRangeCount, 256/benchmarkRangeCount),
		request:  openTable(keyspace.TableRequest, benchmarkRangeCount, 256/benchmarkRangeCount),
		evidence: openTable(keyspace.TableEvidence, 1, 1),
	}
}

func (l *transferLoad) drawAccount() *Range {
	accountID := []byte("account-000000")
	for index, number := len(accountID)-1, l.random.IntN(benchmarkAccountCount); number > 0; index, number = index-1, number/10 {
		accountID[index] += byte(number % 10)
	}
	l.key = keyspace.AppendAccountKey(l.key[:0], string(accountID))
	return l.accounts[int(l.key[1])*benchmarkRangeCount/256]
}

func (l *transferLoad) applyTransfer() {
	l.timestamp += 1 + l.random.Uint64N(6000)
	_, _ = l.source.Read(l.value[:112])
	binary.BigEndian.PutUint64(l.value[120:], l.timestamp)
	l.key = keyspace.AppendRequestKey(l.key[:0], [keyspace.DigestSize]byte(l.value))
	request := l.request[int(l.key[1])*benchmarkRangeCount/256]
	if _, found := request.Get(ColumnData, l.key); !found {
		request.Set(ColumnData, l.key, l.value[96:131])
	}
	for range 2 {
		account := l.drawAccount()
		l.key = keyspace.AppendDescending(l.key, l.timestamp)
		account.Set(ColumnData, l.key, l.value[108:128])
	}
	l.key = keyspace.AppendEvidenceKey(l.key[:0], 0, l.timestamp)
	l.evidence[0].Set(ColumnData, l.key, l.value)
}

// BenchmarkTransfer reports the CPU time of the process, flushes and compactions included. Run it
// with -benchtime 6000000x, because the cost depends on the size of the store.
func BenchmarkTransfer(b *testing.B) {
	const transfersPerFlush = 150_000
	engine, err := Open(Options{FS: vfs.Default, Directory: b.TempDir(), CacheBytes: 512 << 20})
	require.NoError(b, err)
	load := newTransferLoad(engine)
	ranges := append(append(append([]*Range{}, load.accounts...), load.evidence...), load.request...)
	flush, written := engine.BeginFlush(nil, nil), make(chan error, 1)
	written <- nil
	startFlush := func() {
		require.NoError(b, <-written)
		flush.Finish()
		flush = engine.BeginFlush(ranges, []MetadataWrite{{Key: []byte("applied"), Value: []byte("index")}})
		go func() { written <- flush.Write() }()
	}
	startCPU := getCPUTime(b)
	for index := 1; b.Loop(); index++ {
		if load.applyTransfer(); index%transfersPerFlush == 0 {
			startFlush()
		}
	}
	startFlush()
	require.NoError(b, <-written)
	flush.Finish()
	for engine.database.Metrics().Compact.NumInProgress > 0 {
		time.Sleep(20 * time.Millisecond)
	}
	b.ReportMetric(float64(getCPUTime(b)-startCPU)/float64(b.N), "cpu-ns/op")

	const scanCount = 20_000
	startTime := time.Now()
	for range scanCount {
		account := load.drawAccount()
		account.Scan(ColumnData, load.key, append(load.key, 0xff), func(_, _ []byte) bool { return false })
	}
	b.ReportMetric(float64(time.Since(startTime))/scanCount, "ns/scan")
	require.NoError(b, engine.Compact())
	b.ReportMetric(float64(engine.EstimateBytes([]byte{0}, []byte{0xff}))/float64(b.N), "disk-B/op")
	require.NoError(b, engine.Close())
}
