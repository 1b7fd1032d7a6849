# An error in a view's recursive query quoted a hidden value

- **Found by** a model, testing independently.
- **Cause.** A recursion runs while its view is bound, and the view restricted the statement's disclosure only afterwards.
- **Fix.** The restriction applies as soon as the recursion's terms are bound, if the view has read anything that the role cannot.
- **Test.** `recursive_view_error_quotes_hidden_value`.
