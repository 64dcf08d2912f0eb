package sealer

import (
	"slices"
	"time"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
)

const (
	// A Stream reads readAheadCount excerpts at once. Each is expected to have half of maxExcerptBytes.
	readAheadCount = 6
	// firstExcerptSize applies until the size of the records is known.
	firstExcerptSize = 8 * evidence.BundleSize
	maxExcerptSize   = 64 * evidence.BundleSize
)

// Stream reads the released log in order, and ahead of its one caller. Each excerpt is verified
// against the release of the call that has started its read.
type Stream struct {
	sealer *Sealer
	// reads is ascending and disjoint.
	reads []*excerptRead
	// excerptSize is a multiple of evidence.BundleSize.
	excerptSize uint64
}

type excerptRead struct {
	startIndex, endIndex uint64
	isDone               bool
	excerpt              *Excerpt
	err                  error
	// resumeCaller is set while the caller waits.
	resumeCaller func()
}

// NewStream returns a Stream that has read nothing.
func (s *Sealer) NewStream() *Stream { return &Stream{sealer: s, excerptSize: firstExcerptSize} }

// Discard drops what has been read ahead.
func (s *Stream) Discard() { s.reads = nil }

// ReadExcerpt returns leaves from startIndex on, which must be in release. It is fastest if startIndex is the end of the previous result.
// timeout applies to each read that it starts.
func (s *Stream) ReadExcerpt(task *eventloop.Task, pacing Pacing, release Release, startIndex uint64, timeout time.Duration) (*Excerpt, error) {
	if len(s.reads) > 0 && (startIndex > s.reads[0].startIndex || s.reads[0].startIndex-startIndex > maxExcerptSize || s.reads[0].endIndex > release.TreeSize) {
		s.Discard()
	}
	// An excerpt that has ended early leaves a gap, which is read first.
	for position, nextIndex := 0, startIndex; position == 0 || position < readAheadCount && nextIndex < release.TreeSize; position++ {
		if position == len(s.reads) || s.reads[position].startIndex > nextIndex {
			read := &excerptRead{startIndex: nextIndex, endIndex: min(nextIndex-nextIndex%evidence.BundleSize+s.excerptSize, release.TreeSize)}
			if position < len(s.reads) {
				read.endIndex = min(read.endIndex, s.reads[position].startIndex)
			}
			s.reads = slices.Insert(s.reads, position, read)
			s.startRead(read, pacing, release, timeout)
		}
		nextIndex = s.reads[position].endIndex
	}
	read := s.reads[0]
	if s.reads = slices.Delete(s.reads, 0, 1); !read.isDone {
		task.Wait(func(done func()) { read.resumeCaller = done })
	}
	if read.err != nil {
		s.Discard()
		return nil, read.err
	}
	fittingCount := uint64(maxExcerptBytes / 2 * len(read.excerpt.leaves) / read.excerpt.byteCount)
	s.excerptSize = min(max(fittingCount-fittingCount%evidence.BundleSize, evidence.BundleSize), maxExcerptSize)
	return read.excerpt, nil
}

func (s *Stream) startRead(read *excerptRead, pacing Pacing, release Release, timeout time.Duration) {
	loop := s.sealer.options.Loop
	eventloop.Spawn(loop, func(task *eventloop.Task) {
		read.excerpt, read.err = s.sealer.ReadExcerpt(task, pacing, release, read.startIndex, read.endIndex, loop.Now()+timeout)
		if read.isDone = true; read.resumeCaller != nil {
			loop.Post(read.resumeCaller)
		}
	})
}
