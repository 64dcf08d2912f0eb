//nolint:staticcheck // Write schedulers are deprecated, and nothing replaces them.
package apiserver

import (
	"net/http"

	"golang.org/x/net/http2"
)

// writeScheduler lets frames without data overtake data that waits for flow control. net/http queues a
// stream's WINDOW_UPDATE behind that data, so a client that sends all its items before it reads a
// result would deadlock after one window. A handler waits for each write, so its own frames keep their order.
type writeScheduler struct {
	// WriteScheduler holds the data. Random schedulers ignore OpenStream and AdjustStream.
	http2.WriteScheduler
	withoutData http2.WriteScheduler
}

func installWriteScheduler(server *http.Server) error {
	return http2.ConfigureServer(server, &http2.Server{NewWriteScheduler: func() http2.WriteScheduler {
		return writeScheduler{http2.NewRandomWriteScheduler(), http2.NewRandomWriteScheduler()}
	}})
}

func (s writeScheduler) CloseStream(streamID uint32) {
	s.withoutData.CloseStream(streamID)
	s.WriteScheduler.CloseStream(streamID)
}

func (s writeScheduler) Push(frame http2.FrameWriteRequest) {
	if frame.DataSize() == 0 {
		s.withoutData.Push(frame)
	} else {
		s.WriteScheduler.Push(frame)
	}
}

func (s writeScheduler) Pop() (http2.FrameWriteRequest, bool) {
	if frame, isFound := s.withoutData.Pop(); isFound {
		return frame, true
	}
	return s.WriteScheduler.Pop()
}
