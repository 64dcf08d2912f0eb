//nolint:staticcheck // Write schedulers are deprecated, and nothing replaces them.
package apiserver

import (
	"math"
	"net/http"
	"slices"

	"golang.org/x/net/http2"
)

// writeScheduler lets frames without data overtake data that waits for flow control. net/http queues a
// stream's WINDOW_UPDATE behind that data, so a client that sends all its items before it reads a
// result would deadlock after one window. A handler waits for each write, so its own frames keep their order.
type writeScheduler struct {
	// WriteScheduler holds the data that is not in firstFrames. Random schedulers ignore OpenStream and AdjustStream.
	http2.WriteScheduler
	withoutData http2.WriteScheduler
	// firstFrames holds the first data of each stream, in order. isFirstQueued has the streams that have had any.
	firstFrames   []http2.FrameWriteRequest
	isFirstQueued map[uint32]bool
	// prefersFirst alternates, so that neither kind of data takes the connection's whole window.
	prefersFirst bool
}

// maxProbedFrameCount bounds the search of firstFrames. Their streams still have the initial window, so if
// several are blocked, the connection is. A random scheduler would try each of 1,024 streams after every event.
const maxProbedFrameCount = 16

func installWriteScheduler(server *http.Server) error {
	return http2.ConfigureServer(server, &http2.Server{NewWriteScheduler: func() http2.WriteScheduler {
		return &writeScheduler{WriteScheduler: http2.NewRandomWriteScheduler(), withoutData: http2.NewRandomWriteScheduler(), isFirstQueued: map[uint32]bool{}}
	}})
}

func (s *writeScheduler) CloseStream(streamID uint32) {
	s.withoutData.CloseStream(streamID)
	s.WriteScheduler.CloseStream(streamID)
	if s.isFirstQueued[streamID] {
		s.firstFrames = slices.DeleteFunc(s.firstFrames, func(frame http2.FrameWriteRequest) bool { return frame.StreamID() == streamID })
	}
	delete(s.isFirstQueued, streamID)
}

func (s *writeScheduler) Push(frame http2.FrameWriteRequest) {
	if frame.DataSize() == 0 {
		s.withoutData.Push(frame)
	} else if _, hasHadData := s.isFirstQueued[frame.StreamID()]; hasHadData {
		s.WriteScheduler.Push(frame)
	} else {
		s.firstFrames, s.isFirstQueued[frame.StreamID()] = append(s.firstFrames, frame), true
	}
}

func (s *writeScheduler) Pop() (frame http2.FrameWriteRequest, isFound bool) {
	if frame, isFound = s.withoutData.Pop(); !isFound && s.prefersFirst {
		frame, isFound = s.popFirstFrame()
	}
	if !isFound {
		frame, isFound = s.WriteScheduler.Pop()
	}
	if !isFound && !s.prefersFirst {
		frame, isFound = s.popFirstFrame()
	}
	if frame.DataSize() > 0 {
		s.prefersFirst = !s.prefersFirst
	}
	return frame, isFound
}

func (s *writeScheduler) popFirstFrame() (http2.FrameWriteRequest, bool) {
	for index, frame := range s.firstFrames[:min(len(s.firstFrames), maxProbedFrameCount)] {
		consumed, rest, partCount := frame.Consume(math.MaxInt32)
		if partCount == 0 {
			continue
		}
		copy(s.firstFrames[1:], s.firstFrames[:index])
		s.firstFrames[0] = http2.FrameWriteRequest{}
		s.firstFrames, s.isFirstQueued[frame.StreamID()] = s.firstFrames[1:], false
		if partCount == 2 {
			s.WriteScheduler.Push(rest)
		}
		return consumed, true
	}
	return http2.FrameWriteRequest{}, false
}
