package apiserver

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kalden/kalden/internal/server/gateway/admission"
)

const (
	// gzipReaderBytes is the window and the tables of a gzip.Reader.
	gzipReaderBytes = 64 << 10
	// decompressedCopyCount covers a bytes.Buffer while it doubles.
	decompressedCopyCount  = 3
	decompressionStepBytes = 16 << 10
)

// decompressMessage returns the content of a gzip message of at most maxBytes. It reserves memory before
// each step, because the compressed size does not bound it. The caller frees reservedBytes, also after an error.
func decompressMessage(reservation *admission.Reservation, compressed []byte, maxBytes int) (content []byte, reservedBytes int, err error) {
	if err := reservation.ReserveBytes(gzipReaderBytes); err != nil {
		return nil, 0, err
	}
	defer reservation.AdjustBytes(-gzipReaderBytes)
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	if err != nil {
		return nil, 0, status.Error(codes.Unimplemented, "the compressed message is not in gzip, the only supported grpc-encoding")
	}
	var buffer bytes.Buffer
	for {
		if err := reservation.ReserveBytes(decompressedCopyCount * decompressionStepBytes); err != nil {
			return nil, reservedBytes, err
		}
		reservedBytes += decompressedCopyCount * decompressionStepBytes
		_, err := io.CopyN(&buffer, reader, decompressionStepBytes)
		switch {
		case buffer.Len() > maxBytes:
			return nil, reservedBytes, status.Errorf(codes.ResourceExhausted, "the decompressed message has more than %d bytes; send smaller batches", maxBytes)
		case errors.Is(err, io.EOF):
			return buffer.Bytes(), reservedBytes, nil
		case err != nil:
			return nil, reservedBytes, status.Errorf(codes.InvalidArgument, "decompress the message: %v", err)
		}
	}
}
