package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"net/url"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/kalden/kalden/evidence/tiles"
)

// S3Options selects and authenticates an S3-compatible server. Nothing is looked up elsewhere: no
// default endpoint, no configuration file and no metadata service.
type S3Options struct {
	// Endpoint is https://HOST[:PORT] or http://HOST[:PORT].
	Endpoint string
	// Region may be empty. It is then that of an AWS endpoint, or us-east-1.
	Region string
	// SessionToken may be empty.
	AccessKeyID, SecretAccessKey, SessionToken string
	// ReturnsRejections makes a call fail at its first rejection, for a caller that repeats its work until IsRejectionFinal.
	ReturnsRejections bool
	// Logger, if not nil, receives the failures of requests that are repeated.
	Logger *slog.Logger
	// Transport, if not nil, replaces the network.
	Transport http.RoundTripper
}

func openS3Store(ctx context.Context, bucket, prefix string, options S3Options) (Store, error) {
	if options.AccessKeyID == "" || options.SecretAccessKey == "" {
		return nil, errors.New("an S3 location needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment")
	}
	endpoint, err := url.Parse(options.Endpoint)
	if err != nil || endpoint.Scheme != "https" && endpoint.Scheme != "http" || endpoint.Host == "" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("s3-endpoint=%q is not https://HOST[:PORT] or http://HOST[:PORT]", options.Endpoint)
	}
	// The library would replace an AWS endpoint by that of the region. Without a region, it would need s3:GetBucketLocation.
	endpointRegion := s3utils.GetRegionFromURL(*endpoint)
	region := cmp.Or(options.Region, endpointRegion, "us-east-1")
	if endpointRegion != "" && endpointRegion != region {
		return nil, fmt.Errorf("s3-region=%q is not the region of s3-endpoint=%q, %s", region, options.Endpoint, endpointRegion)
	}
	network, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	network.MaxIdleConnsPerHost = network.MaxIdleConns // The library's 16 would make most writes of a round open a connection.
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(options.AccessKeyID, options.SecretAccessKey, options.SessionToken),
		Secure: endpoint.Scheme == "https", Region: region,
		Transport:  s3Transport{cmp.Or[http.RoundTripper](options.Transport, network)},
		MaxRetries: 1, // The library counts the first attempt, and sendWithRetries makes the others.
	})
	if err != nil {
		return nil, fmt.Errorf("s3-endpoint=%q: %w", options.Endpoint, err)
	}
	client.SetS3EnableDualstack(strings.Contains(endpoint.Host, ".dualstack."))
	return &s3Store{ctx: ctx, retryTimeout: defaultRetryTimeout, checkWrite: func() error { return nil }, s3Connection: &s3Connection{
		client: client, closeIdleConnections: network.CloseIdleConnections, bucket: bucket, prefix: strings.Trim(prefix, "/"),
		returnsRejections: options.ReturnsRejections, logger: cmp.Or(options.Logger, slog.New(slog.DiscardHandler)), logLimiter: rate.Sometimes{Interval: retryLogInterval},
	}}, nil
}

// s3Connection is what the copies of an s3Store share.
type s3Connection struct {
	client               *minio.Client
	closeIdleConnections func()
	bucket, prefix       string
	logger               *slog.Logger
	logLimiter           rate.Sometimes
	returnsRejections    bool
	// acceptedOperations is the set of operations that the server has not always rejected.
	acceptedOperations sync.Map
	// isWriteOnce is set once the server has denied a removal.
	isWriteOnce atomic.Bool
}

// s3Store implements Store. The server must have read-after-write consistency, as S3 has.
type s3Store struct {
	*s3Connection
	ctx          context.Context
	retryTimeout time.Duration
	// checkWrite precedes each attempt of a write or a removal, which fails with its error.
	checkWrite func() error
	// finishesRequests makes the end of ctx prevent only the retries of a request.
	finishesRequests bool
}

func (s *s3Store) String() string { return "s3://" + path.Join(s.bucket, s.prefix) }

func (*s3Store) IsRemote() bool { return true }

func (s *s3Store) withContext(ctx context.Context) *s3Store {
	derived := *s
	derived.ctx = ctx
	return &derived
}

func (s *s3Store) withRetryTimeout(retryTimeout time.Duration) *s3Store {
	derived := *s
	derived.retryTimeout = retryTimeout
	return &derived
}

func (s *s3Store) withWriteCheck(checkWrite func() error) *s3Store {
	derived := *s
	derived.checkWrite = checkWrite
	return &derived
}

func (s *s3Store) ReadFile(filePath string) ([]byte, error) {
	content, _, err := s.readObject(filePath)
	return content, err
}

func (s *s3Store) ReadModificationTime(filePath string) (time.Time, error) {
	_, info, err := s.readObject(filePath)
	return info.LastModified, err
}

// ReadCreationTime returns the modification time, because each write creates a new object.
func (s *s3Store) ReadCreationTime(filePath string) (time.Time, error) {
	return s.ReadModificationTime(filePath)
}

// readObject returns zero values with an error.
func (s *s3Store) readObject(filePath string) (content []byte, info minio.ObjectInfo, err error) {
	err = s.sendWithRetries(operationRead, filePath, func(ctx context.Context, key string) error {
		body, header, _, err := minio.Core{Client: s.client}.GetObject(ctx, s.bucket, key, minio.GetObjectOptions{})
		if err != nil {
			return err
		}
		defer body.Close()
		received, err := io.ReadAll(io.LimitReader(body, tiles.MaxFileSize+1))
		if err == nil {
			content, info = received, header
		}
		return err
	})
	return content, info, err
}

func (s *s3Store) WriteFile(filePath string, content []byte) error {
	_, err := s.writeObject(filePath, content, minio.PutObjectOptions{})
	return err
}

// replaceObject fails with errChanged unless filePath has expectedETag or, if that is empty, is absent.
func (s *s3Store) replaceObject(filePath string, content []byte, expectedETag string) error {
	_, err := s.replaceVersion(filePath, content, expectedETag)
	return err
}

// replaceVersion is replaceObject that returns the ETag of content.
func (s *s3Store) replaceVersion(filePath string, content []byte, expectedETag string) (etag string, _ error) {
	var options minio.PutObjectOptions
	if expectedETag == "" {
		options.SetMatchETagExcept("*")
	} else {
		options.SetMatchETag(expectedETag)
	}
	etag, err := s.writeObject(filePath, content, options)
	if errors.Is(err, fs.ErrNotExist) { // The answer of S3 to If-Match for a deleted file.
		return "", fmt.Errorf("write %s/%s: %w", s, filePath, errChanged)
	}
	if !errors.Is(err, errChanged) {
		return etag, err
	}
	// A write whose response is lost is repeated, and the repetition conflicts with the original.
	stored, info, readErr := s.readObject(filePath)
	if errors.Is(readErr, fs.ErrNotExist) || readErr == nil && !bytes.Equal(stored, content) {
		return "", err
	}
	return info.ETag, readErr
}

func (s *s3Store) CreateFile(filePath string, content []byte) error {
	err := s.replaceObject(filePath, content, "")
	if errors.Is(err, errChanged) {
		return fmt.Errorf("create %s/%s: %w", s, filePath, fs.ErrExist)
	}
	return err
}

func (s *s3Store) GetLocationID() (string, error) {
	return path.Join(s.client.EndpointURL().Host, s.bucket, s.prefix), nil
}

func (s *s3Store) writeObject(filePath string, content []byte, options minio.PutObjectOptions) (etag string, err error) {
	// A bucket with a default retention refuses a write without a checksum.
	options.DisableMultipart, options.SendContentMd5 = true, true
	if filePath == tiles.CheckpointPath { // The headers that tlog-tiles specifies. The default type is that of a tile.
		options.ContentType, options.CacheControl = "text/plain; charset=utf-8", "no-cache"
	}
	err = s.sendWithRetries(operationWrite, filePath, func(ctx context.Context, key string) error {
		info, err := s.client.PutObject(ctx, s.bucket, key, bytes.NewReader(content), int64(len(content)), options)
		etag = info.ETag
		return err
	})
	return etag, err
}

// RemoveAll makes one attempt, and keeps the files if that fails. No reader depends on a removal, so it must not delay a writer.
func (s *s3Store) RemoveAll(filePath string) error {
	if s.isWriteOnce.Load() {
		return nil
	}
	switch err := s.sendOnce(operationRemove, filePath, minRequestTimeout, s.removeObjects); {
	case errors.Is(err, ErrLocked):
		return err
	case errors.Is(err, fs.ErrPermission):
		s.isWriteOnce.Store(true)
	case err != nil:
		s.logFailure("superseded files could not be removed", operationRemove, filePath, err)
	}
	return nil
}

// maxConcurrentRemovalCount lets the 255 partial versions of a tile be removed within the timeout of one request.
const maxConcurrentRemovalCount = 16

func (s *s3Store) removeObjects(ctx context.Context, key string) error {
	removals, removalContext := errgroup.WithContext(ctx)
	removals.SetLimit(maxConcurrentRemovalCount)
	for object := range s.client.ListObjectsIter(removalContext, s.bucket, minio.ListObjectsOptions{Prefix: key, Recursive: true}) {
		if object.Err != nil || removalContext.Err() != nil {
			return cmp.Or(removals.Wait(), object.Err, ctx.Err())
		}
		if object.Key == key || strings.HasPrefix(object.Key, key+"/") {
			removals.Go(func() error {
				return s.client.RemoveObject(removalContext, s.bucket, object.Key, minio.RemoveObjectOptions{})
			})
		}
	}
	return cmp.Or(removals.Wait(), ctx.Err())
}

func (s *s3Store) CheckUnlocked() error { return checkUnlocked(s) }
