package history

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/sealer"
)

const historyPageDomain = "kalden history page v1\n"

func encodePageMessage(page *kaldenv1.AttachHistoryRequest) []byte {
	message, rowsHash := codec.AppendUint64(codec.AppendUint64([]byte(historyPageDomain), page.LowTimestamp), page.HighTimestamp), sha256.Sum256(page.Rows)
	return append(codec.AppendBytes(codec.AppendBytes(message, page.StartKey), page.EndKey), rowsHash[:]...)
}

// SignHistoryPage returns the signature of page. historyKey is the private half of Progress.PublicKey.
func SignHistoryPage(historyKey ed25519.PrivateKey, page *kaldenv1.AttachHistoryRequest) []byte {
	return ed25519.Sign(historyKey, encodePageMessage(page))
}

// checkPageSignature keeps the role admin from choosing the history. No check of the rows shows that one is missing,
// and a request key without its row pays again.
func (s *Service) checkPageSignature(task *eventloop.Task, page *kaldenv1.AttachHistoryRequest, deadline time.Duration) error {
	current, err := s.readRestoredHistory(task, deadline)
	if err != nil || len(current.PublicKey) == 0 {
		return err
	}
	var isValid bool
	if task.RunBlocking(func() { isValid = ed25519.Verify(current.PublicKey, encodePageMessage(page), page.Signature) }); !isValid {
		return fmt.Errorf("%w: signature is not that of the page by the history key, which `kalden restore-history` takes as --history-key", sealer.ErrInvalidArgument)
	}
	return nil
}
