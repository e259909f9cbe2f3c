# Completion for bash. The script comes from the installed evbuf, so it never goes out of date.
eval "$(evbuf completion)"
