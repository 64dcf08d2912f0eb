package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/kalden/kalden/evidence/tiles"
)

// s3CallTimeout limits one call of the store, with the library's retries.
const s3CallTimeout = 30 * time.Second

var (
	errChanged        = errors.New("the file has changed since it was read")
	errIncompleteBody = errors.New("the response ended early")
)

// requiredActions has the permissions of each operation. Without s3:ListBucket, S3 denies the read of an absent file.
var requiredActions = map[string]string{
	"read": "s3:GetObject, and s3:ListBucket on the bucket", "write": "s3:PutObject and s3:GetObject", "remove": "s3:DeleteObject",
}

// S3Options selects and authenticates an S3-compatible server. Nothing is looked up elsewhere: no
// default endpoint, no configuration file and no metadata service.
type S3Options struct {
	// Endpoint is https://HOST[:PORT] or http://HOST[:PORT].
	Endpoint string
	// Region may be empty. It is then that of an AWS endpoint, or us-east-1.
	Region string
	// SessionToken may be empty.
	AccessKeyID, SecretAccessKey, SessionToken string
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
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(options.AccessKeyID, options.SecretAccessKey, options.SessionToken),
		Secure: endpoint.Scheme == "https", Region: region,
	})
	if err != nil {
		return nil, fmt.Errorf("s3-endpoint=%q: %w", options.Endpoint, err)
	}
	client.SetS3EnableDualstack(strings.Contains(endpoint.Host, ".dualstack."))
	return &s3Store{ctx: ctx, client: client, bucket: bucket, prefix: strings.Trim(prefix, "/"), isWriteOnce: new(atomic.Bool)}, nil
}

// s3Store implements Store. The server must have read-after-write consistency, as S3 has.
type s3Store struct {
	ctx            context.Context
	client         *minio.Client
	bucket, prefix string
	// isWriteOnce is set once the server has denied a removal.
	isWriteOnce *atomic.Bool
}

func (s *s3Store) String() string { return "s3://" + path.Join(s.bucket, s.prefix) }

func (*s3Store) IsRemote() bool { return true }

func (s *s3Store) withContext(ctx context.Context) *s3Store {
	derived := *s
	derived.ctx = ctx
	return &derived
}

// isRetryable reports the failures that S3 tells clients to retry, and that the library does not.
func isRetryable(err error) bool {
	code := minio.ToErrorResponse(err).Code
	return code == "ConditionalRequestConflict" || code == "OperationAborted" || errors.Is(err, errIncompleteBody)
}

// callWithKey runs call with the object key of filePath, retries and a timeout.
func (s *s3Store) callWithKey(operation, filePath string, call func(ctx context.Context, key string) error) error {
	ctx, cancel := context.WithTimeout(s.ctx, s3CallTimeout)
	defer cancel()
	delays := backoff.NewExponentialBackOff()
	delays.InitialInterval = 50 * time.Millisecond
	var err error
	_, _ = backoff.Retry(ctx, func() (struct{}, error) {
		if err = call(ctx, path.Join(s.prefix, filePath)); isRetryable(err) {
			return struct{}{}, err
		}
		return struct{}{}, nil
	}, backoff.WithBackOff(delays))
	if err == nil {
		return nil
	}
	switch response := minio.ToErrorResponse(err); {
	case response.Code == minio.NoSuchKey:
		err = fs.ErrNotExist
	case response.StatusCode == http.StatusPreconditionFailed:
		err = errChanged
	case response.Code == minio.AccessDenied:
		err = fmt.Errorf("%w: %w (the credentials need %s)", fs.ErrPermission, err, requiredActions[operation])
	}
	return fmt.Errorf("%s %s/%s: %w", operation, s, filePath, err)
}

func (s *s3Store) ReadFile(filePath string) ([]byte, error) {
	content, _, err := s.readObject(filePath)
	return content, err
}

func (s *s3Store) readModificationTime(filePath string) (modificationTime time.Time, err error) {
	err = s.callWithKey("read", filePath, func(ctx context.Context, key string) error {
		body, info, _, err := minio.Core{Client: s.client}.GetObject(ctx, s.bucket, key, minio.GetObjectOptions{})
		if modificationTime = info.LastModified; err != nil {
			return err
		}
		return body.Close()
	})
	return modificationTime, err
}

func (s *s3Store) readObject(filePath string) (content []byte, etag string, err error) {
	err = s.callWithKey("read", filePath, func(ctx context.Context, key string) error {
		body, info, _, err := minio.Core{Client: s.client}.GetObject(ctx, s.bucket, key, minio.GetObjectOptions{})
		if err != nil {
			return err
		}
		defer body.Close()
		etag = info.ETag
		if content, err = io.ReadAll(io.LimitReader(body, tiles.MaxFileSize+1)); err != nil {
			return fmt.Errorf("%w: %w", errIncompleteBody, err)
		}
		return nil
	})
	return content, etag, err
}

func (s *s3Store) WriteFile(filePath string, content []byte) error {
	return s.writeObject(filePath, content, minio.PutObjectOptions{})
}

// replaceObject fails with errChanged unless filePath has expectedETag or, if that is empty, is absent.
func (s *s3Store) replaceObject(filePath string, content []byte, expectedETag string) error {
	var options minio.PutObjectOptions
	if expectedETag == "" {
		options.SetMatchETagExcept("*")
	} else {
		options.SetMatchETag(expectedETag)
	}
	err := s.writeObject(filePath, content, options)
	if errors.Is(err, fs.ErrNotExist) { // The answer of S3 to If-Match for a deleted file.
		return fmt.Errorf("write %s/%s: %w", s, filePath, errChanged)
	}
	if !errors.Is(err, errChanged) {
		return err
	}
	// The library repeats a write whose response is lost, and the repetition conflicts with the original.
	stored, readErr := s.ReadFile(filePath)
	if errors.Is(readErr, fs.ErrNotExist) || readErr == nil && !bytes.Equal(stored, content) {
		return err
	}
	return readErr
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

func (s *s3Store) writeObject(filePath string, content []byte, options minio.PutObjectOptions) error {
	// A bucket with a default retention refuses a write without a checksum.
	options.DisableMultipart, options.SendContentMd5 = true, true
	if filePath == tiles.CheckpointPath { // The headers that tlog-tiles specifies. The default type is that of a tile.
		options.ContentType, options.CacheControl = "text/plain; charset=utf-8", "no-cache"
	}
	return s.callWithKey("write", filePath, func(ctx context.Context, key string) error {
		_, err := s.client.PutObject(ctx, s.bucket, key, bytes.NewReader(content), int64(len(content)), options)
		return err
	})
}

// RemoveAll keeps the files if the credentials may not delete them. No reader depends on a removal.
func (s *s3Store) RemoveAll(filePath string) error {
	if s.isWriteOnce.Load() {
		return nil
	}
	err := s.callWithKey("remove", filePath, func(ctx context.Context, key string) error {
		for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: key, Recursive: true}) {
			err := object.Err
			if err == nil && (object.Key == key || strings.HasPrefix(object.Key, key+"/")) {
				err = s.client.RemoveObject(ctx, s.bucket, object.Key, minio.RemoveObjectOptions{})
			}
			if err != nil {
				return err
			}
		}
		return ctx.Err()
	})
	if errors.Is(err, fs.ErrPermission) {
		s.isWriteOnce.Store(true)
		return nil
	}
	return err
}
