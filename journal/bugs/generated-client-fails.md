# A generated Python client failed

**Found by** a model-run review with openapi-generator 7.27.

**Symptom.** The client paid a pacs.008, and threw on the reply. It could not serialize `NewTransfer`, and three group calls had no body.

**Cause.** Its runtime decodes only JSON and `text/*`. It took an `anyOf` of required properties for alternative models. A body without a schema is omitted. The new test also showed that the titles of inline schemas, such as `reservation`, replaced the models of those names.

**Fix.** XML replies and files are declared as binary strings, the rule for the IDs is in the description, and the titles are unique. The gateway's replies are unchanged: `text/xml` would have broken callers that check the content type.

**Test.** `bin/check-generated-client`, in CI.
