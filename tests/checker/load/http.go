// The HTTP/JSON API. Nothing here retries: each call is one attempt.

package load

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	. "lockstep/checker/history"
)

var web = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 128}}

type Node struct {
	Name      string `json:"name"`
	Role      string `json:"role"`
	Partition int    `json:"partition"`
	Address   string `json:"address"`
}

func exchange(method, address, path string, body []byte, timeout time.Duration, hear func(http.Header)) (int, []byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, "http://"+address+path, bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	// Without this, Go may quietly send a body again after a broken connection.
	request.GetBody = nil
	response, err := web.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	hear(response.Header)
	text, err := io.ReadAll(response.Body)
	return response.StatusCode, text, err
}

// Get reads one of the routes that are outside the order, such as /v1/status.
func Get(address, path string, into any) error {
	status, text, err := exchange(http.MethodGet, address, path, nil, 3*time.Second, func(http.Header) {})
	if err != nil {
		return err
	}
	if status != http.StatusOK {
		return fmt.Errorf("%d %s", status, bytes.TrimSpace(text))
	}
	return json.Unmarshal(text, into)
}

func route(request Request) (method, path string, body []byte) {
	query := fmt.Sprint("?timeout_ms=", request.TimeoutMs)
	switch request.Kind {
	case LookUp:
		return http.MethodGet, "/v1/requests/" + url.PathEscape(request.ID) + query, nil
	case ListModules:
		return http.MethodGet, "/v1/modules" + query, nil
	case Deploy:
		path = fmt.Sprint("/v1/modules/", request.Module, query, "&version=", request.Version)
		return http.MethodPut, path, stampModule(request.Stamp)
	case RollBack:
		return http.MethodPost, fmt.Sprint("/v1/modules/", request.Module, "/rollback", query, "&version=", request.Version, "&to=", request.To), nil
	case Disable, Enable:
		return http.MethodPost, fmt.Sprint("/v1/procedures/", request.Module, ".stamp/", string(request.Kind), query, "&version=", request.Version), nil
	default:
		return http.MethodPost, "/v1/" + string(request.Kind), []byte(JSON(padded(request.Body)))
	}
}

func (l *Load) execute(address string, request Request) (int, Answer) {
	method, path, body := route(request)
	status, text, err := exchange(method, address, path, body, clientTimeout(request), l.hearLogTime)
	if err != nil {
		return 0, unanswered(err)
	}
	var answer Answer
	if err := json.Unmarshal(text, &answer); err != nil {
		return status, Answer{Status: "garbled", Result: string(text)}
	}
	return status, answer
}
