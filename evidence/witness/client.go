package witness

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"

	"golang.org/x/mod/sumdb/tlog"
)

// maxResponseBytes exceeds several ML-DSA-44 cosignatures.
const maxResponseBytes = 64 << 10

// Refusals of AddCheckpoint.
var (
	ErrUntrustedKey = errors.New("the witness does not trust the log's key")
	ErrInconsistent = errors.New("the witness has cosigned a different history")
)

// SizeError reports that a witness has last cosigned another size than the submission assumed.
type SizeError struct{ TreeSize uint64 }

func (e SizeError) Error() string { return fmt.Sprintf("the witness has tree_size=%d", e.TreeSize) }

// httpClient follows no redirect, so that only the policy's hosts are contacted.
var httpClient = &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}

// AddCheckpoint submits a checkpoint with the proof that it extends the tree of oldSize leaves. It returns the
// witness's verified signature line, which may be appended to the checkpoint.
func (w *Witness) AddCheckpoint(ctx context.Context, signedCheckpoint []byte, oldSize uint64, proof tlog.TreeProof) ([]byte, error) {
	body := fmt.Appendf(nil, "old %d\n", oldSize)
	for _, hash := range proof {
		body = fmt.Appendf(body, "%s\n", hash)
	}
	body = append(append(body, '\n'), signedCheckpoint...)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.URL.JoinPath("add-checkpoint").String(), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
	if err != nil {
		return nil, err
	}
	switch response.StatusCode {
	case http.StatusOK:
		signature, err := w.findSignature(slices.Concat(signedCheckpoint, content))
		if err != nil {
			return nil, fmt.Errorf("the response has no valid cosignature by the policy's key: %w", err)
		}
		return fmt.Appendf(nil, "— %s %s\n", signature.Name, signature.Base64), nil
	case http.StatusForbidden, http.StatusNotFound:
		return nil, fmt.Errorf("%w (status %d)", ErrUntrustedKey, response.StatusCode)
	case http.StatusUnprocessableEntity:
		return nil, ErrInconsistent
	case http.StatusConflict:
		treeSize, err := strconv.ParseUint(string(bytes.TrimSpace(content)), 10, 63)
		if err == nil && treeSize != oldSize {
			return nil, SizeError{treeSize}
		}
		if err == nil { // The sizes are equal, and the root hashes are not.
			return nil, ErrInconsistent
		}
	}
	return nil, fmt.Errorf("status %d: %.100q", response.StatusCode, content)
}
